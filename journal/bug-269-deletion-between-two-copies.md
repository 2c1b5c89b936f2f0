# Bug 269: a migration in two steps gave a crew's edit to the former crew

**Found by** the tester model of the HTTP API and stock clients.

**Symptom.** Between the two copies, CouchDB reassigned an order and deleted it. The new crew's offline edit went to the former crew alone, and its unedited copy missed the deletion.

**Cause.** Only a tombstone without any channel history counted as unrouted, and the first copy had added a channel.

**Fix.** A tombstone with an unseen parent records the last seen generation. The holder of a later revision receives the tombstone, and its edit routes the document, unless a server has moved it since.

**Test.** `TestMoveAndDeletionBetweenTwoCopiesRouteToTheLastHolder`.

**Cost.** One version vector entry for each such tombstone, which an export omits. Only a channel that is new to the history is treated so, as with any stock branch.
