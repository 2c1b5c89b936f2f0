# Bug 781: a read-only source that answers 405 cannot be pulled

**Found by** a tester model, with `read_only_source_with_405_cannot_be_pulled.py`.

**How it shows.** If the source answers 405 or 501 to a checkpoint, the call gives 502 and copies nothing.

**Cause.** `writeNextCheckpoint` continues without checkpoints only after 401 or 403.

**Fix.** `disableIfDenied` applies `isDenial`, the rule for every other optional request, to the writes of checkpoints and also to their reads.

**Tests.** `TestPullReadsASourceThatAnswers405ToCheckpoints`, `TestPullReadsASourceThatDeniesLocalDocuments`.
