# Bug 851: thousands of orders with one attachment starved its download

**Found by** a tester model that examined limits (`shared_attachment_starves_its_download.py`).

**Symptom.** With 12,000 copies of an order with a 10 MB manual, a new depot had no order and 0.8 MB after 21 s.

**Cause.** Every order had its own fetch, and each retried every 200 ms. A pass took longer than that, so the receiver hardly read chunks.

**Fix.** The fetches of one digest follow a single leader, and are requeued one at a time when it ends, also after a failure. The script now takes 5 s.

**Cost.** None.

**Test.** `TestDocumentsWithTheSameAttachmentWaitWithoutPolling`: 16,448 opens of the file for 300 documents without the fix.
