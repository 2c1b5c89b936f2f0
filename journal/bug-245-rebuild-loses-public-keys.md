# Bug 245: after a rebuild, the only hub rejected every token

**Found by** the tester model of the operator's tools.

**Symptom.** After a rotation and the loss of the table block with the keys, the hub answered 401 to all, and its depots 503.

**Cause.** The hub published only the two keys whose private halves it has. A depot cannot return the retired key of its own token.

**Fix.** A hub copies the records of all keys, with their retirement and revocation, to the file `catalog`, and publishes from there what a rebuild has lost.
Taking the key from a depot was rejected for the reason of [bug 221](bug-221-depot-token-of-later-key.md).

**Test.** `TestRebuiltHubKeepsRetiredAndRevokedKeys`.

**Cost.** Three more fsyncs for each change of the keys. A peer's key enters the copy at the next start or report of a depot; until then the peer holds it.
