# Bug 889: the removal of large documents exhausts memory

A tester model found it with `removal_of_large_documents_exhausts_memory.py`. The removal of 300 orders of 1 MB took a depot past 2 GiB.

**Cause.** A transaction was bounded by the size of its input, which is 0 for a removal. It loaded and rewrote 256 records of any size. So did deletions, and repeated or disputed removals.

**Fix.** `updateInBatches` also ends a transaction once it has loaded four times the bytes of a batch. The depot then peaks at 762 MiB, and at 520 MiB if the orders are edited instead (one run each).

**Cost.** More commits for large documents, which share their fsync as before.

**Test.** `TestSmallChangesOfLargeDocumentsCommitInSeveralTransactions`.
