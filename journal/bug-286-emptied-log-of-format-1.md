# Bug 286: an emptied log of 0.1.0 lost edits without an alarm

**Found** once by an earlier tester model, as a lead. It repeats on real processes: 0.1.0 writes 20 documents, its newest log is emptied, zeroed or deleted, and this version starts without them and without an alarm.

**Cause.** Format 1 has no watermark, so nothing states how long that log was.

**Fix.** Each start creates a log and then an `OPTIONS` file, and commits at once. So a directory without a watermark is damaged if it has an `OPTIONS` file and no live log,
or if a live log that precedes that file has no record. The node raises the alarm, rebuilds and recovers from its sources.

**Attempts.** Testing for a watermark without content raised false alarms in `TestPowerLossAtAnyWriteRaisesNoAlarm`. The rule now requires that the file is absent.

**Test.** `TestDamageInFormatVersion1`.

**Cost.** A false alarm and a rebuild, if the last run of 0.1.0 was killed while it opened its store.

**Left.** A log that was cut in the middle, or an emptied one that followed a flush, still lost 4 and 20 of 20 documents without an alarm. No fix is possible: a kill of 0.1.0
leaves the same files, as a run with a compaction and a kill confirmed for the second case. `TestTruncatedLogOfFormatVersion1RaisesTheAlarm` is expected to fail.

**A fail-safe that was not built** (reasoning only): treat the first open of every format 1 directory as a recovery. A recovery fetches only what another node holds, so it cannot return
the unsent edits that this bug loses. Every intact 0.1.0 server would refuse its clients after the upgrade until a source had delivered, and an alarm that every upgrade raises tells the operator nothing.

**Checked.** A truncated log loses a suffix of the commits, checkpoints included, so the directory equals an old disk. The ordinary sync already returns every edit that another node has:
`TestTruncatedLogOfTheReleaseLosesNoSyncedEdit` halves the log of a real 0.1.0 hub, and that of a tablet, and gets all 40 documents back. A forced recovery would add only refusals until then. An intact tablet that is
upgraded offline would refuse reads, and the first upgraded hub would wait for a peer of 0.1.0, with which it cannot sync. So it stays unbuilt. The unsent edits have no other copy, and leave no trace.
