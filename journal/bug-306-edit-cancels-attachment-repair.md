# Bug 306: an edit cancelled the repair of a damaged photo

**Found by** the tester model of the operator's tools. A tablet found a photo damaged and edited its order offline. Three syncs were `caught_up`, and the photo stayed unreadable.

**Cause.** Any state from an upstream ended the request for the document, but only an equal state was asked for the content.

**Fix.** The request stays while the document keeps a lost file. A tablet or depot that is not recovering asks an upstream with any state, so a refused edit gets its photo too.

**Test.** `TestEditDoesNotCancelTheRepairOfAnAttachment`, `TestLostAttachmentThatNoUpstreamHasBlocksNoPull`.

**Cost.** If no upstream has the content, the pull lists the document as set aside until it is written without it. Its changes still arrive.

**Left.** The tester model of this fix found that a depot which has dropped the order after a reassignment needs the photo from the tablet, and defers the edit until the tablet reaches a hub.
`TestEditWithALostAttachmentPassesADepotAfterAReassignment` is expected to fail.

**Fixed in 0.5.0.** See [omit only content that a hub holds](omit-only-uploaded-content.md).
