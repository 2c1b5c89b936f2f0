# Bug 1440: the upload of a retained attachment failed with 500 after a broken connection

**Found by** a tester model, on separate processes, in the fix of [bug 1241](bug-1241-retention-upload-restarts.md).

**How it showed.** The connection broke while a hub wrote the file to a slow bucket. The sync of the stopped depot failed with 500, and a second one succeeded.

**Cause.** The sender asks for the offset at once. That request interrupted the earlier one and retried once, but an upload ignores an interruption while it opens or commits its file.

**Fix.** The request repeats the interruption until the file is released, or its own caller has gone.

**Left.** If that request overtakes the first bytes of the broken one, the sender sees no progress and fails the sync. The next sync resumes. That occurred on loopback, with an overloaded gateway.

**Test.** `TestRetentionUploadWaitsForARequestThatCannotBeInterruptedYet`.
