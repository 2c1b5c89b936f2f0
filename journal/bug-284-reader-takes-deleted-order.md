# Bug 284: a reader takes an order in a delete conflict through a depot

**Found by** the tester model of the fix of bug 269, which caused it. The fix of bug 261 widened it to any depot. **Partly fixed.**

**Symptom.** A credential that only read the order posted a branch on the tombstone's parent to a depot. Its crew got the order, and the former one lost it.

**Cause.** The id of a revision that no server has seen counts as proof of a former holder, but every reader finds it in the tombstone's path. A hub excludes readers,
and cannot do so behind a depot.

The adopted channel also gave the reader write access, so a second request could move any document with an unseen revision, live ones included.

**Fix.** A depot that stores a stock revision of a document that it lacks records, in reserved version vector entries, the channels that its client only reads.
The upstream adopts nothing if the document has had one of them.
A depot's history query names its client's grants, and the upstream judges that client as its own. A reader is no longer exempt while a deletion is unrouted.

A hub also adopted the channels that a foreign depot had marked as unconfirmed, and so published an edit in a channel that its author may not write. It now keeps the mark.

**Undone.** The first fix stored every channel of a depot's transfer as unconfirmed. Its tester model showed three regressions in plain use: a partitioned depot's reassignment to such a channel
was reverted, a crew could not return an order to it, and bug 269 was back behind the crew's own depot.

**Tests.** `TestReaderTakesNoOrderInADeleteConflictThroughADepot`, `TestReaderOfAnUnseenRevisionMovesNoOrder`, `TestReaderTakesNoOrderFromItsLastHolder`, `TestHolderEditsAgainAfterItsDepotHasRelayedAnEdit`,
`TestReaderOfAnUnseenRevisionAddsNoBranch`, `TestLastHolderBeforeADeletionGetsItsEdit`, `TestHubAdoptsNoChannelThatIsUnconfirmedOnTheDepot`.

**Cost.** Up to 16 entries for a document that such a client brings to a depot. A real holder is refused if it only reads one of the order's channels, as it already was at a hub,
and through a depot also if it has over 16 read-only channels. The depot keeps that revision, and lists it as refused.

**Left.** A depot of 0.3.0 records nothing, and no depot does for the transfer of a Coppice tablet, where that would change every state that such a tablet creates.
`TestReadersTabletAddsNoBranchThroughADepot` is expected to fail.

**Regression that stays.** The depot marks the document, not the revision. After a reader has pushed even an unedited copy, the hub also refuses a holder's edit from that depot, as 0.3.0 did.
The depot keeps and lists the edit, and the holder's direct sync with a hub stores it. A reader's write access was worse.
The read grant `*` marks every channel, also one that the device may write.

**Fixed in 0.5.0** by [pending records](pending-records.md). The depot's copy is another creation of the id, or a record that the hub judges with the tablet's grants.
