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

**Third fix.** One missing attachment made `export` write nothing. It now writes every document, with a stub for that attachment, names the line and exits with 6. `import` refuses only that line.
The stubs need a parameter, since another tool would take such a listing for complete. See `TestListingWithAttachmentsOutlastsMissingContent` and `TestExportNamesOnlyAttachmentsWithoutContent`.

**What no fix can change.** Stock peers do not get that document. CouchDB's protocol stores a revision only with its content, and one without the attachment would make a peer delete what may be the last copy.
`TestStockReplicatorGetsADocumentWithMissingContent` is expected to fail.
