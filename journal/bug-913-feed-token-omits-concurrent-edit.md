# Bug 913: a filtered feed skipped a document after a restore

**Found by** a tester model, with `selector_feed_skips_document_after_restore.py`.

**Symptom.** An order stopped matching during a `_changes` request, and a restore undid that edit. The feed never listed it. A concurrent reassignment did the same.

**Cause.** The token's high watermark came from the scan, but each row from the document's current state.

**Fix.** The watermark rises to the sequence of each document that is read, or to the end of the feed if it is no longer readable.

**Cost.** Such a token restarts the feed after a restore that has lost the edit.

**Test.** `TestFeedListsADocumentWhoseConcurrentEditIsLost`.
