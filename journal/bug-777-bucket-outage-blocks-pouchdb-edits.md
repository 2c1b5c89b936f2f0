# Bug 777: a bucket outage blocks a PouchDB device's text edits

**Found by** a tester model, with `bucket_outage_blocks_pouchdb_text_edits.py`.

**How it shows.** An edit of an order whose photo the hub already has gets 503, and so does the rest of its batch.

**Cause.** PouchDB sends all attachments inline with each edit. The blob store's `Put` needs the bucket also for content that the document has, and `addDocument` fails the whole request.

**Fix.** During an outage, the server hashes an inline or multipart attachment, and uses the stored content if a leaf of the same document has that SHA-256.
A replicator's batch with a new photo still gets 503, but its other documents are written first. A `_local` document in it is not.

**Rejected by reasoning.** Reusing any stored blob in `Put` is shorter, but 201 or 503 would then tell a writer whether another channel has some content. So only a present or former reader of the document gets the reuse.

**Cost.** A `_bulk_docs` request is read to its end before its 503. PouchDB repeats the batch with the new photo, so its later batches wait for the bucket; no row makes it retry one document.

**Test.** `TestRepeatedInlineAttachmentNeedsNoBucket`. The script passes with PouchDB 9.0.0.

**Tried by a tester model:** PouchDB pushed text edits, renamed, copied and new photos and a resolution through an outage. No order vanished, and every leaf arrived afterwards.
