# Bug 7: a hub told the last holder of a lost photo to drop it

**Found by** the tester model of the operator's tools: a reassigned order's file was damaged on the only hub, and the returning tablet deleted the only intact copy.

**Cause.** A removal was confirmed without regard to damage. The hub asked only present readers with an equal state, and a read over HTTP had not even marked the document.

**Fix.** A hub excludes damaged documents from its watermark. It fetches lost content by its SHA-256 from every client that reads or once read the document, without any state.

**Test.** `TestLastHolderSuppliesALostAttachmentBeforeItDrops`.

**Cost.** A former reader learns the SHA-256 of a lost attachment. A document whose attachment nobody has stays hidden on its former holders until it is rewritten.

**Second fix.** A depot that had dropped the document did not pass the request on, because a fetch named no length. With a new capability it does. The depot asks the readers in its
eviction marker, and serves the file at the hub's next request: `TestHubGetsLostContentThroughADepotThatHasDropped`. It keeps that file for up to 30 days.
