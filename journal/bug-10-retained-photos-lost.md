# Bug 10: retained photos were lost, and offline edits stranded

**Found by** the tester of known limits, by replacing the disks of both hubs in turn, and by filling a hub for 20 s.

**Cause.** A hub retained only what it had itself seen removed. A shortage ended every retention, even if that made no room. An edit whose content was gone was refused until its author removed the attachment.

**Fix.** Hubs copy each other's retentions. A shortage frees the oldest files, and only if they make room. If no connected node has the content, the server stores the edit and a child
with a placeholder, in one commit, and raises the damage alarm. Any node that has the content and later sees the placeholder, or is asked for it, restores the attachment.

**Test.** `TestHubsRetainAttachmentsThroughTheReplacementOfBothDisks`, `TestFullHubKeepsRetainedFilesThatWouldMakeNoRoom`, `TestOfflineEditArrivesAfterItsAttachmentHasExpired`,
`TestReturningHolderReplacesAPlaceholder`. On-demand seeds have all faults again: 5,000 of 5,000 passed, with 36 observations of a placeholder.

**Cost.** A hub lists its peer's retentions at each connection and every hour. Servers write revisions of their own, which conflict with a concurrent edit.

**Options that lost,** by reasoning. Storing the leaf without its content would stall every ordinary or older node on that document, and would let a digest become a reference.
Removing the attachment without a placeholder would make an offline holder delete the last copy. Waiting for every tablet would never end.

**Left.** Readiness does not wait for the copy of the retentions. A holder of 0.3.0 restores nothing, nor does a tablet that has lost the document's channel, once the server has restarted.
