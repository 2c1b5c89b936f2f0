# Bug 909: two pushes of one PouchDB resent nothing after a loss

**Found by** a tester model, with `two_pouchdb_pushes_resend_nothing.js`.

**Symptom.** With an app open in two tabs, a recreated database got 1 of 21 orders.

**Cause.** A checkpoint was refused only after exactly one read of its absence. Two pushes that had outlived it made two.

**Fix.** Reads are matched with writes: a session's first write needs two, and a later one needs one. A write that lacks a read shows that some session has
outlived the checkpoint. It is refused, the checkpoint is deleted, and each session that had written is refused at its next write.
A refused push with `since` may be repeated, unless its credential has offered revisions within a minute. This also fixes the unsharded form of bug 758.

**What failed.** One count of all reads: with four tabs, two that found the new checkpoint and wrote nothing supplied the reads of a third.

**Cost.** With a busy shared credential, the repetition of a push with `since` succeeds only after a minute.
A tab that is closed between its read and its write still lets one other push pass; the requests equal those of a new push.

**Tests.** `TestConcurrentPouchDBPushesResendAfterALostCheckpoint`, `TestPouchDBPushRestartsAtEachFailover`, `TestPouchDBPushWithPositiveSinceSucceedsWhenRepeated`.
