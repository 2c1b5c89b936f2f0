# Bug 762: a stock push is acknowledged before its second copy

**Found** by a tester model: a push with a 2 MB photo was acknowledged after 0.1 s, and a forwarded one after 0.01 s, although each needed 1 s to arrive. A replaced disk lost both.

**Cause.** The wait compared only the acknowledged position, which passes a document whose attachment is in transfer. For a forwarded push it used the document's sequence, not the record's.

**Fix.** One session must have acknowledged the document and its pending records without deferring them. Bug 761 uses the same check.

**Cost.** A push waits up to 2 s for its photo, or if the other server refuses its document.

**Test.** `TestSecondCopyIncludesTheAttachmentAndThePendingRecord`.
