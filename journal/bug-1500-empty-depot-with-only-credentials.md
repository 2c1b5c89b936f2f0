# Bug 1500: an empty depot that has received only its credentials denies orders

**Found by** a tester model, in the fix of [bug 888](bug-888-empty-manual-depot-is-up.md). It is older than that fix.

**How it shows.** A depot with a continuous link starts on an empty disk. A proxy passes the connection for the credentials, and resets those for the orders.
The depot is then up, and answers 404 to a tablet's token for an order that its hub holds. If the proxy passes only a connection for the orders, or all of them, every answer is right or 503.

**Cause.** `hasNeverSynced` assumed that a continuous link has asked its upstreams once the credentials have arrived. Each database has its own connection, so that may not hold.

**Fix.** A depot stores a marker in a database whose link first starts while the credentials are empty. Until its first catch-up, that database refuses listings and the absence of a document,
and tells its clients that it may lack any. The marker is also deleted once every upstream has answered that it lacks the database. A link that is added later gets none, and works offline.

**Cost.** If one upstream lacks the database and another is down, those answers stay 503 until it returns, or until `override-recovery`. Creations work meanwhile.

**Tests.** `TestEmptyDepotThatHasOnlyItsCredentialsDeniesNoDocument` on real processes, and `TestEmptyDepotDeniesDocumentsOnlyOfANewDatabase`.

A tester model then started new depots behind hubs, gateways and another depot, in random orders, and with a database that the hubs lack. It found [bug 1822](bug-1822-new-depot-never-asks-again.md).
