# Bug 49: commands reported success or no damage after a failure

**Found.** The tester of the operator's tools, and the tester of leads: `repair` and `backup` after an acknowledged loss, `compact` on a full disk,
and `restore` of object references without a bucket.

**Cause.** A pending refetch suppressed the alarm, and outlived its acknowledgement. A compaction's error went only to the log. The restore did not
ask for the bucket.

**Fix.** A backup or a repair that still cannot read a document raises the alarm again, and names it. `GET /{db}` has `compact_error`, which the
command prints. The restore fails with exit code 2.

**Tests.** `TestAcknowledgedLossRaisesTheAlarmAgain`, `TestCompactReportsAFailure`, `TestBackupWithObjectReferencesNeedsABucket`.

**Cost.** None.

**Second fix.** Backups failed until the document with the lost attachment was written again. Once its alarm is acknowledged, a backup now writes a missing marker instead of the content, and logs that.
The restored node reports the attachment as missing, and asks its clients for it. `TestAcknowledgedLossRaisesTheAlarmAgain` expected the failure, and now expects this.
A review found that this also excused a later loss in the same document. Only the references that a failed backup has recorded now count: `TestAcknowledgementCoversNoLaterLoss`.

**Third fix.** After a response breaks, `export` requests the rest of the page singly. It writes stubs only for a document of which the server then reports an attachment as lost or missing, names it and exits with 7.
That needs no new parameter, and still tries every download. An unreachable bucket or upstream fails the export as before. `TestExportWritesEveryDocumentOnceDespiteLostAttachments`.
It costs up to 1,000 requests for each such page. The tester of this fix found that the request which discovers damage is aborted too, so it is repeated once:
`TestExportCompletesAfterFindingSeveralDamagedAttachmentsOfOneDocument`. `export --history` also repeats its request without `routing`, which a server of 0.2.0 refuses.

**Left.** `import` refuses the stub, because a line without it would remove the attachment. A listing with `attachments=true` fails. Stock peers do not get that document, because they would delete their copy.
`TestListingWithAttachmentsOutlastsMissingContent` and `TestStockReplicatorGetsADocumentWithMissingContent` are expected to fail.

**Attempt that was undone.** In commit 1870b8e, `export` asked for stubs with a new parameter, named them and exited with 6. A server of 0.2.0 refused the parameter, which broke the manual's rollback.
A manual depot exported a stub for a photo that its hub had again, and a lost file without a marker still failed the export.
