# Bug 286: an emptied log of 0.1.0 lost edits without an alarm

**Found** once by an earlier tester, as a lead. It repeats on real processes: 0.1.0 writes 20 documents, its newest log is emptied, zeroed or deleted, and this version starts without them and without an alarm.

**Cause.** Format 1 has no watermark, so nothing states how long that log was.

**Fix.** Each start creates a log and then an `OPTIONS` file, and commits at once. So a directory without a watermark is damaged if it has an `OPTIONS` file and no live log,
or if a live log that precedes that file has no record. The node raises the alarm, rebuilds and recovers from its sources.

**Attempts.** Testing for a watermark without content raised false alarms in `TestPowerLossAtAnyWriteRaisesNoAlarm`. The rule now requires that the file is absent.

**Test.** `TestDamageInFormatVersion1`.

**Cost.** A false alarm and a rebuild, if the last run of 0.1.0 was killed while it opened its store.

**Left.** A log that was cut in the middle, or an emptied one that followed a flush, still lost 4 and 20 of 20 documents without an alarm. No fix is possible: a kill of 0.1.0
leaves the same files, as a run with a compaction and a kill confirmed for the second case. `TestTruncatedLogOfFormatVersion1RaisesTheAlarm` is expected to fail.
