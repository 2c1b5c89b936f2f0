# Bug 24: an old backup or copy lost data without a warning

**Found.** Known from the designs of dropping and of object storage.

**Cause.** With one hub, a device drops its edit of a reassigned document after 30 days. A bucket deletes unused objects after `retention_days`.
Neither a backup nor a copy knew its age.

**Fix.** The loss cannot be undone, since no node has the data, so it is reported. A backup carries its time, and a copy has that of its marker. The
only hub raises the damage alarm above 30 days, and a copy with a bucket above `retention_days`. `restore` prints the finding.

**Tests.** `TestOldBackupOfTheOnlyHubRaisesTheAlarm`, `TestCopyOlderThanTheObjectRetentionRaisesTheAlarm`.

**Cost.** The alarm is also raised if nothing was dropped in that time.

**Second fix.** The record of the copy marker keeps the longest downtime that ended in the day before the latest start. Once a source or a depot reports the disk as old ([bug 34](bug-34-incomplete-disks-serve.md)), the start of
that downtime is the time of the volume snapshot, and the same limits apply (`TestReportedRollbackAfterALongDowntimeRaisesTheAlarm`). A long stop alone raises no alarm.
A backup of formats 1 to 3 is dated by its file (`TestOldBackupOfTheReleaseRaisesTheAlarm`).

**Attempt.** Without the expiry the open test passed, and `TestOwnEditsOutlastARestoreOfTheSingleHub` failed: a former crew's tablet kept the order for good.

**Left.** The loss itself (`TestOldBackupOfTheOnlyHubGetsADroppedEditBack`). For any finite retention there is an older backup. Dropping only what a backup covers does not help, because the operator can restore an earlier one.
No alarm is raised for the volume snapshot of an only hub without an upgraded depot, or for an earlier release's backup that is piped or was copied without its time.

**Replaced in 0.5.0.** No age of a backup is safe for every operator, so the 30 days are gone. `coppice backup` confirms its file to the hub, whose reports then carry
the backup's sequence. A depot translates that into its own feed, with at most 256 stored acknowledgements. A node asks for one retained document per round, and for all once that is dropped.
It also stores its latest drop, and reports a hub whose epochs lack that change. Tests: `TestDropOfAnOwnEditWaitsForAConfirmedBackup`, `TestRestoreOfAnOlderBackupRaisesTheAlarm`.

Counting a streamed backup lost by reasoning: its receiver may fail to store it. Asking any depot for a retained document lost too: one that lacks the reassignment shows the document again.

**Cost.** A fleet with one hub and no backups never frees those documents. Tablets of 0.4.0 keep their timer.

**Left.** The hub cannot know that a volume snapshot exists, so it cannot hold objects for one. `retention_days` remains that limit.
`TestSnapshotOlderThanTheRetentionKeepsItsPhotos` is expected to fail.
