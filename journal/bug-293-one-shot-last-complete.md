# Bug 293: a one-shot sync set `last_complete` to its end

**Found by** the tester model of recorded histories.

**Symptom.** After a photo upload of 20 s, `last_complete` was 17 s later than a write of the hub that the tablet lacked.

**Cause.** A settled direction counted as complete up to the last contact. That holds only while its sender follows the feed.

**Fix.** A one-shot session claims no time after its start.

**Test.** `TestLastCompleteOfAOneShotSyncPrecedesUnsentWrites`.

**Cost.** The lag after a manual sync includes the duration of its last session.
