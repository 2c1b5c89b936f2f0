# Bug 852: a document whose photo kept being replaced never passed a backlog

**Found by** a tester model that examined the core (`replaced_photo_starves_its_document.py`).

**Symptom.** No revision arrived in 60 s, while 47 later photos did.

**Cause.** The photo was gone when its fetch reached the head of the sender's queue, and its replacement went to the end of the receiver's.

**Fix.** The sender leases an attachment when its `Fetch` arrives. A document whose download was abandoned goes to the front, and other documents leave it half of the window meanwhile.

That passed the script, but not a link of 10 KB/s, for two further reasons. The new state waited in socket buffers for longer than the 5 s for which a replaced
photo stays, so a retry is now a staged transfer, which the sender leases at once. And a hub refused the pushed state after its download for lack of fingerprints, so a retry requests them in advance.

**Cost.** A retry takes one more round trip.

**Test.** `TestDocumentKeepsItsQueuePositionWhenItsAttachmentIsReplaced`.
