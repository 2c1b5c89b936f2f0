# Bug 10: retained photos were lost, and offline edits stranded

**Found by** the tester of known limits, by replacing the disks of both hubs in turn, and by filling a hub for 20 s.

**Cause.** A hub retained only what it had itself seen removed. A shortage ended every retention, even if that made no room. An edit whose content was gone was refused until its author removed the attachment.

**Fix.** Hubs copy each other's retentions. A shortage frees the oldest files, and only if they make room. If no connected node has the content, the server stores the edit without it,
and raises the damage alarm. The first fix wrote placeholder revisions; [bug 146](bug-146-placeholder-revisions.md) tells why they were replaced.

**Test.** `TestHubsRetainAttachmentsThroughTheReplacementOfBothDisks`, `TestFullHubKeepsRetainedFilesThatWouldMakeNoRoom`, `TestOfflineEditArrivesAfterItsAttachmentHasExpired`,
`TestReturningHolderSuppliesMissingContent`. On-demand seeds have all faults again.

**Cost.** A hub lists its peer's retentions at each connection and every hour.

**Options that lost,** by reasoning. Removing the attachment would make an offline holder delete the last copy. Waiting for every tablet would never end.

**Left.** Readiness does not wait for the copy of the retentions: `TestReadyHubHasCopiedTheRetainedAttachments` is expected to fail.
