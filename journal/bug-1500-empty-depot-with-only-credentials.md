# Bug 1500: an empty depot that has received only its credentials denies orders

**Found by** a tester model, in the fix of [bug 888](bug-888-empty-manual-depot-is-up.md). It is older than that fix.

**How it shows.** A depot with a continuous link starts on an empty disk. A proxy passes the connection for the credentials, and resets those for the orders.
The depot is then up, and answers 404 to a tablet's token for an order that its hub holds. If the proxy passes only a connection for the orders, or all of them, every answer is right or 503.

**Cause.** `hasNeverSynced` assumes that a continuous link has asked its upstreams once the credentials have arrived. Each database has its own connection, so that may not hold.

**Open; no code was tried.** The depot would have to record that the database was created while the credentials were empty, because one that is added later must work offline.
The refusal must also end if the upstreams lack that database.

**Test.** `TestEmptyDepotThatHasOnlyItsCredentialsDeniesNoDocument` is expected to fail.
