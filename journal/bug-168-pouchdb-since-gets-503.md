# Bug 168: PouchDB's first replication with `since` failed with 503

**Found by** the second tester of clients and connectors.

**Symptom.** A one-shot push or pull with `since: 0` failed once.

**Cause.** With that option PouchDB reads the missing checkpoint once and writes it, which the fix of bug 132 takes for a push that has lost its checkpoint.

**Fix.** A checkpoint at sequence 0 claims nothing, and is accepted.

**Tests.** `TestPouchDBReplicationStartsWithSinceZero`.

**Cost.** None.

**Open.** A positive number as `since` still fails once: its checkpoint requests equal those of a push that outlives a restore. `TestPouchDBPushStartsWithPositiveSince` is
expected to fail. The fix of bug 132 stays, because that bug lost data.
