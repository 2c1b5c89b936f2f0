# Bug 72: one JSON escape in an index filter rebuilt every index without end

**Found by** the tester model of the app's API. A design document whose `partial_filter_selector` held `M\u00fcnchen`, as Python writes it, kept every node
that received it rebuilding all indexes of the database.

**Cause.** An index's id hashed the filter's raw text. Storing the definition rewrote the escape, so the stored definition had another id than its key,
which marks all indexes as obsolete.

**Fix.** `selector.Parse` reduces strings to their minimal escapes, which is the form that the encoder writes. Two spellings of one filter are now one index.
An affected directory rebuilds its indexes once more.

**Test.** `TestEscapesInFilterDoNotChangeID`.

**Cost.** None on the sync or write path. No attempt failed.
