# Bug 190: a restored tablet with a manual link never recovered behind an incomplete depot

**Found by** the third tester model of the operator's tools. The fix of [bug 150](bug-150-incomplete-depot-ends-recovery.md) caused it.

**Symptom.** Each sync succeeded and reported `caught_up`, while reads answered 503. The hub, its second upstream, was never asked.

**Cause.** A one-shot sync ended at the first server that delivered.

**Fix.** It goes on to the next server while the database awaits a catch-up, and fails with the reason if none ends that. `caught_up` is false while `not_ready` is set.

**Tests.** `TestOneShotRecoveryPassesAnIncompleteServer`, `TestServerWithUnrecoveredDocumentsEndsNoRecovery`.

**Cost.** Further sessions during a recovery. No attempt failed.
