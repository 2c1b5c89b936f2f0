# Bug 80: with the on-demand mode off, a hidden order failed every sync

**Found by** the tester models of attachments and of the app interface.

**Cause.** The node tried to download the attachments of a document that it may no longer read.

**Fix.** Hidden documents need no content.

**Test.** `TestOrdinaryLinkNeedsNoAttachmentOfAHiddenDocument`.

**Cost.** One read for each attachment that is left upstream.
