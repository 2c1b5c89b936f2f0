# Bug 905: a one-shot pull ended at a short page of the feed

**Found by** a tester model, with `pull_ends_at_short_feed_page.py`.

**Symptom.** Through a gateway that removes rows, `_replicate` returned `ok` with 495 of 1,980 documents.

**Cause.** Fewer than 500 rows counted as the end of the feed.

**Fix.** A short page ends it only if its sequence did not advance, `pending` is 0 or, without `pending`, its sequence has reached the number in the source's `update_seq`.

**Option that lost.** Reading until an empty page: under steady writes a one-shot pull would never end, and a gateway can empty a page.

**Cost.** One more request per session with a source that sends no `pending`. If its sequences have no number either, a short page still ends the feed.

**Test.** `TestPullContinuesAfterAShortPage`.
