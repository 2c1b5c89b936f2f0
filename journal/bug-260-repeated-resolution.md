# Bug 260: a resolution that PouchDB carried to a depot became a delete conflict

**Found by** the tester model of the HTTP API and stock clients.

**Symptom.** A hub's `_resolve` kept the former crew's leaf. An unedited PouchDB device took that to a depot whose link was down. The hub then listed a delete conflict.

**Cause.** Without the register, the two revisions are a former crew's edit and the current crew's deletion. The depot's delete conflict won the merge.

**Fix.** The merge closes it if the other side has the same revisions and a later move, and each node that repeated the tombstone had repeated the winner before (`detectRepeatedResolution`).
A real deletion with the same tombstone, as in bug 196, fails that condition.

The tester model of that fix deleted the order on a depot that had received only the winner, and the merge closed the conflict of that real deletion.
A node now marks the dot of a cancellation that a stock peer has brought, and the merge requires that mark. Nodes of earlier releases set none, so their delete conflicts stay.

**Tests.** `TestResolutionThatAStockPeerRepeatsIsNoDeleteConflict`, `TestDeletionAfterARepeatedWinnerStaysADeleteConflict`.

**Cost.** One version vector entry for each such cancellation. The depot lists the conflict until it syncs.

**Left.** The conflict stays if the winner is edited there first: `TestRepeatedResolutionIsNoDeleteConflictAfterAnEdit` is expected to fail. So it does if the hub has moved the order back,
if the tombstone arrives in an earlier request than the winner, or if the order was deleted in between. The depot's state is then also that of a real deletion. Of 2,500 random histories, 14 end with a false delete conflict, against 18 before.
