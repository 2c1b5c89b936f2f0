# Bug 8: a depot that dropped an order deleted a photo that no hub had seen

**Found by** the tester model of attachments. An offline edit that kept the photo was refused for good.

**Cause.** A drop skipped the retention, although a removal proves only that the hubs hold a descendant.

**Fix.** The special case is gone: a drop retains what any other change would. A hub can also fetch retained content from a depot.

**Test.** `TestDepotRetainsTheAttachmentsOfADroppedDocument`, `TestHubAsksADepotForRetainedContent`.

**Cost.** In a fleet with on-demand nodes, an ordinary depot keeps the attachments of reassigned documents for 30 days, or until it needs the space.
