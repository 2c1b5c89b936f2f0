# Bug 290: a backup silently omitted a damaged retained attachment

**Found by** reading the fix of [bug 250](bug-250-backup-omits-returned-objects.md), and reproduced with a bucket that lacked its objects.

**Symptom.** The backup succeeded without a photo that an offline edit needed, and nothing raised the alarm. One flipped bit in the file had the same effect.

**Cause.** A backup only verified a retained file, and skipped it after any damage.

**Fix.** It reads a damaged file like a client, which corrects it, or quarantines it and raises the alarm. A hub then copies it from its peer within an hour. The backup that finds such a loss fails, after
examining all retained files. Later ones succeed and log the omission: a removed photo must not stop the backups of everything else.
The list of retentions, which peers and `export --history` read, now reinstates a quarantined object that has returned.
So do the arrival of the offline edit and a read of its photo. Without that, the first version of this fix reported a returned object as missing: `TestOfflineEditGetsARetainedObjectThatHasReturned`.

**Test.** `TestBackupReportsRetainedObjectsThatTheBucketLacks`, `TestBackupCorrectsAFlippedBitInARetainedFile`. `TestBackupHoldsIntactRetainedContent` now requires the first backup to fail.

**Cost.** One failed backup for each discovery. With a bucket, one `stat` per listed retention.

**Same mistake.** The tester model of the export fixes found that `export --history` omitted a lost retained file without a message, and that a truncated one was not copied from the peer.
The list now marks it, the export names it, and the copy treats it as absent: `TestTruncatedRetainedFileIsListedAsLostAndRequestedAgain`.

**Regression.** The tester model of this fix found that those requests made a page exceed its timeout, so a replaced hub never recovered. A page now ends after 10 s: `TestPageOfLostRetainedObjectsTakesBoundedTime`.

**No alarm.** A retained file that is gone from the data directory is only logged. A retention without a file also follows the removal of an attachment whose loss was acknowledged.
