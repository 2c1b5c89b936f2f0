# Bug 118: a pushed batch could exceed the limit of its segments

**Found by** the tester model of the core, whose report and scripts are lost. This entry is reconstructed from the fix and its test; the report may have given it another of the numbers 112 to 118 and 121.

**Symptom.** A batch could pass `MaxSegmentedBytes`, at which the receiver ends the session.

**Cause.** The unfinished segment did not count toward the size of the batch.

**Fix.** It counts, with a margin for one more entry.

**Test.** `TestUnfinishedSegmentCountsTowardTheBatchLimit`, which checks the builder and runs no session.

**Cost.** Such a batch ends earlier.
