# Bug 49: commands reported success or no damage after a failure

**Found.** The tester model of the operator's tools, and the tester model of leads: `repair` and `backup` after an acknowledged loss, `compact` on a full disk,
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
It costs up to 1,000 requests for each such page. The tester model of this fix found that the request which discovers damage is aborted too, so it is repeated once:
`TestExportCompletesAfterFindingSeveralDamagedAttachmentsOfOneDocument`. `export --history` also repeats its request without `routing`, which a server of 0.2.0 refuses.

**Left.** `import` refuses the stub, because a line without it would remove the attachment. A listing with `attachments=true` fails. Stock peers do not get that document, because they would delete their copy.
`TestListingWithAttachmentsOutlastsMissingContent` and `TestStockReplicatorGetsADocumentWithMissingContent` are expected to fail.

**Attempt that was undone.** In commit 1870b8e, `export` asked for stubs with a new parameter, named them and exited with 6. A server of 0.2.0 refused the parameter, which broke the manual's rollback.
A manual depot exported a stub for a photo that its hub had again, and a lost file without a marker still failed the export.

**Fourth fix.** `_all_docs` and `_changes` list an attachment with a missing marker as a stub. `export` treats such a line as it does a broken response, so it still tries the download,
names the attachment and exits with 7. Reads of one document and `_bulk_get` still fail, since a replicator would take their stub for content that it holds. `import` is unchanged.

**Fifth fix.** `export` downloads each attachment of such a document singly, and writes only the lost one as a stub, with `content_sha256` and `content_lost`. The import of an administrator stores it under a missing marker,
so the revision keeps its id and a device can still supply the content. Without `content_lost`, a stub of a discard file would become missing silently. `TestImportStoresALostAttachmentAsMissing`.
The first response of a plain `export` was not checked for stubs, and now is. Stock peers remain without a fix.
