# Bug 177: an upgrade returned an order that was created in two channels

**Found by** a tester model of the routing fixes. The fix of [bug 63](bug-63-stale-register.md) caused it.

**How it showed.** A 0.3.0 hub moved such an order, which then got a stale edit or was deleted. After the other hub's upgrade from 0.2.0, the former crew read it again.

**Cause.** The migration took two channels without an entry for evidence of an unrecorded move.

**Fix.** They are no evidence if one live leaf names them all, or if the document is deleted.

**Test.** `TestMigrationDoesNotReturnADocumentToTheChannelsOfItsCreation`.

**Cost.** An order that 0.3.0 assigned, and that a 0.2.0 hub then moved and deleted, stays with the assigned crew, as under 0.3.0.
