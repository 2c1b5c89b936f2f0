# Bug 10: retained photos were lost, and offline edits stranded

**Found by** the tester model of known limits, by replacing the disks of both hubs in turn, and by filling a hub for 20 s.

**Cause.** A hub retained only what it had itself seen removed. A shortage ended every retention, even if that made no room. An edit whose content was gone was refused until its author removed the attachment.

**Fix.** Hubs copy each other's retentions. A shortage frees the oldest files, and only if they make room. If no connected node has the content, the server stores the edit without it,
and raises the damage alarm. The first fix wrote placeholder revisions; [bug 146](bug-146-placeholder-revisions.md) tells why they were replaced.

**Test.** `TestHubsRetainAttachmentsThroughTheReplacementOfBothDisks`, `TestFullHubKeepsRetainedFilesThatWouldMakeNoRoom`, `TestOfflineEditArrivesAfterItsAttachmentHasExpired`,
`TestReturningHolderSuppliesMissingContent`. On-demand seeds have all faults again.

**Cost.** A hub lists its peer's retentions at each connection and every hour.

**Options that lost,** by reasoning. Removing the attachment would make an offline holder delete the last copy. Waiting for every tablet would never end.

**Second fix.** A replaced hub was ready before it had copied the retentions. A complete peer's delivery now ends a recovery only after a copy that began later than its first delivery:
`TestReadyHubHasCopiedTheRetainedAttachments`. Only a file that does not fit or is gone is skipped. So a recovery takes as long as that copy, and waits while either hub has paused its attachments or lost its bucket.
That first blocked two of 200 seeds with connections of 33 KB for good, because a page of the list never arrived whole. The copy now uses a partial page: `TestRetentionsAreCopiedOverShortConnections`.
A hub on a manual link copied nothing at all, and now does so in each sync: `TestManualHubCopiesTheRetainedAttachments`.

**Left.** After 30 days offline, the edit arrives without a photo that someone has removed. Any finite retention has that end, and without one no removed photo could ever be freed.
`TestOfflineEditKeepsItsAttachmentBeyondTheRetention` is expected to fail.

**Attempt that failed.** A hub stored the time of each on-demand client's last `Hello`, and counted the 30 days up to the oldest. That passes the test, and failed two others.
One tablet that never returned stopped every expiry: after 720 days the hub still had the removed photo. And the second hub, which had never met the tablet, deleted its copy after 30 days.
Replicating the times would cure the second. Nothing cures the first, because a lost tablet and an offline one are equally silent, and a large fleet always has one. The change was not kept.

**Fixed in 0.5.0.** See [omit only content that a hub holds](omit-only-uploaded-content.md).
