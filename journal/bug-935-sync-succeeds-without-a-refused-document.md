# Bug 935: a sync succeeded while a refused document was transferred again

**Found** by a tester model (`sync_succeeds_without_refused_document.py`). The link broke while an edit of a refused document was in a staged transfer, and `_sync` answered `ok`.

**Cause.** During that transfer the receiver counts no refusal, and its delivered position falls to 0. The rule that ends a sync after three deliveries ignored the position.

**Fix.** The rule applies only while the position has not fallen.

**Test.** `TestRepeatedTransferOfARefusedDocumentIsNoLaterChange`.
