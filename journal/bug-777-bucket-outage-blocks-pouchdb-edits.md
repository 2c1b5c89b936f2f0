# Bug 777: a bucket outage blocks a PouchDB device's text edits

**Found by** a tester model, with `bucket_outage_blocks_pouchdb_text_edits.py`.

**How it shows.** An edit of an order whose photo the hub already has gets 503, and so does the rest of its batch.

**Cause.** PouchDB sends all attachments inline with each edit. The blob store's `Put` needs the bucket also for content that the document has, and `addDocument` fails the whole request.

**Open; no code was tried.**

**Test.** `TestRepeatedInlineAttachmentNeedsNoBucket` is expected to fail.
