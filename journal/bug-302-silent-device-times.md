# Bug 302: `_devices` counted a silent device as in contact and caught up

**Found by** the tester model of recorded histories.

**Symptom.** `last_contact` and `last_caught_up` stayed 48 s after a partition. After a manual sync, `last_caught_up` was its end.

**Cause.** Both times followed the clock while a session was open, and the end of the session stored them.

**Fix.** When a device's last session ends, they return to the times that its messages confirm.

**Second fix.** The times are only ever those that messages confirm, which deleted the second pair of times. An idle device would then
lag by up to a heartbeat, so its lag is 0 until a heartbeat is overdue. The stored heartbeat is the earliest confirmed time of the connected devices.

**Test.** `TestLastCompleteOfAOneShotSyncPrecedesUnsentWrites`, `TestLastContactOfASilentDeviceDoesNotAdvance`.

**Cost.** A copy of the progress for each session, under 1 KB.
