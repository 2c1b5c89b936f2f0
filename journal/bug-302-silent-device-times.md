# Bug 302: `_devices` counted a silent device as in contact and caught up

**Found by** the tester of recorded histories.

**Symptom.** `last_contact` and `last_caught_up` stayed 48 s after a partition. After a manual sync, `last_caught_up` was its end.

**Cause.** Both times followed the clock while a session was open, and the end of the session stored them.

**Fix.** When a device's last session ends, they return to the times that its messages confirm.

**Left.** Until the session times out, in about 50 s, both still follow the clock. Confirmed times alone would show every idle device as lagging by a heartbeat.

**Test.** `TestLastCompleteOfAOneShotSyncPrecedesUnsentWrites`. `TestLastContactOfASilentDeviceDoesNotAdvance` is expected to fail.

**Cost.** A copy of the progress for each session, under 1 KB.
