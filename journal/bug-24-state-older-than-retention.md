# Bug 24: an old backup or copy lost data without a warning

**Found.** Known from the designs of dropping and of object storage.

**Cause.** With one hub, a device drops its edit of a reassigned document after 30 days. A bucket deletes unused objects after `retention_days`.
Neither a backup nor a copy knew its age.

**Fix.** The loss cannot be undone, since no node has the data, so it is reported. A backup carries its time, and a copy has that of its marker. The
only hub raises the damage alarm above 30 days, and a copy with a bucket above `retention_days`. `restore` prints the finding.

**Tests.** `TestOldBackupOfTheOnlyHubRaisesTheAlarm`, `TestCopyOlderThanTheObjectRetentionRaisesTheAlarm`.

**Cost.** The alarm is also raised if nothing was dropped in that time.

**Left.** The loss itself (`TestOldBackupOfTheOnlyHubGetsADroppedEditBack`). For any finite retention there is an older backup, and without a limit a former crew keeps
a document for good. Dropping only what a backup covers does not help, because the operator can restore an earlier one.
A backup of formats 1 to 3 has no time. A volume snapshot is not recognized as a copy; there, a missing object raises the alarm when it is read or checked.
