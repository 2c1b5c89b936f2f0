# Bug 284: a reader takes an order in a delete conflict through a depot

**Found by** the tester of the fix of bug 269, which caused it. The fix of bug 261 widened it to any depot. **Partly fixed.**

**Symptom.** A credential that only read the order posted a branch on the tombstone's parent to a depot. Its crew got the order, and the former one lost it.

**Cause.** The id of a revision that no server has seen counts as proof of a former holder, but every reader finds it in the tombstone's path. A hub excludes readers,
and cannot do so behind a depot.

The adopted channel also gave the reader write access, so a second request could move any document with an unseen revision, live ones included.

**Fix.** A channel that a depot's transfer brings is stored as unconfirmed: it routes nothing and permits no write. A real holder confirms it with its next revision at a server that has the document.
A depot's history query names its client's grants, and the upstream judges that client as its own. A reader is no longer exempt while a deletion is unrouted.

A hub also adopted the channels that a foreign depot had marked as unconfirmed, and so published an edit in a channel that its author may not write. It now keeps the mark.

**Rejected.** Removing only the routing by the fork leaves the second request. Refusing the depot's transfer fails its syncs for every real holder, which was bug 261.

**Tests.** `TestReaderTakesNoOrderInADeleteConflictThroughADepot`, `TestReaderOfAnUnseenRevisionMovesNoOrder`, `TestReaderTakesNoOrderFromItsLastHolder`, `TestHolderEditsAgainAfterItsDepotHasRelayedAnEdit`,
`TestHubAdoptsNoChannelThatIsUnconfirmedOnTheDepot`.

**Cost.** Bug 269 is open again behind a depot that lacks the order. A handover back to an unconfirmed channel moves nothing if a foreign depot or one of 0.3.0 relays it.
A real holder that also reads one of the order's channels, and writes none, is refused.

**Left.** A transfer does not name its author, so the reader's branch is still stored through a depot that lacks the order, and can win. `TestReaderOfAnUnseenRevisionAddsNoBranch` is expected to fail there.
An order that was deleted before its first copy still follows the latest fork through a depot, because its holders' edits are its only channels.
