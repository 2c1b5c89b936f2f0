# Bug 234: after a rebuild, the only hub deleted or withheld intact photos

**Found by** the tester model of the operator's tools. After 512 bytes of a table were zeroed and repaired, an on-demand tablet returned all 200 orders, and 28 photos were lost although their files were undamaged.

**Cause.** A rebuild discarded the references of attachments. A hub without a source ends its recovery at once, and then collected the files of the lost documents.
If the tablet came first, nothing showed that a file belonged to its order, so the hub treated the content as missing.

**Fix.** On a server with on-demand nodes, a rebuild turns each readable reference of a lost state into a retention, for the channels of its salvaged pointer.
A reader of those channels may refer to the file in that document. A file without any readable reference is retained too, for no document.

**Test.** `TestRebuildRetainsTheAttachmentsOfALostDocumentForItsReaders`, `TestRebuildRetainsAFileWithoutAReferenceForTheRetention`.

**Cost.** Such a rebuild reads two more keys for each attachment. Files that were garbage at the repair stay for 30 days, unless the disk fills.

**Second fix.** The tester model of the first found that 4 of 16 rebuilds still deleted intact files: the settings, which record the on-demand nodes, share the last block of the records.
A rebuild that may have lost settings or metadata now counts as a rollback, after which a server retains for 30 days in any case: `TestRebuildWithoutTheSettingsRetainsAttachments`.
With the tester model's damage, 300 of 300 photos are readable instead of 291. A fleet without on-demand nodes pays for that retention too.

**Third fix.** A damaged log loses the record, the pointer and the reference together. The hub then had only the sender's digest, and accepting that would make a digest a credential.
A hub with on-demand nodes now appends each new reference, with its channels, to a file beside its attachments. A rebuild retains those of the states that it has lost.
With 8 KiB of a log zeroed, 300 of 300 photos are readable instead of 295. Tests: `TestReaderReturnsADocumentThatARebuildHasLostWithItsIndexes`, `TestReferenceLogSkipsDamageAndKeepsTwoFiles`.
That costs one unsynced append for each commit that adds an attachment or moves a document with one, and up to 32 MiB for each database.

**Left.** The file has at least the latest 16 MiB of references, about 150,000, and none from before the first on-demand node. If a rebuild loses any other document together with its pointer or its reference,
the only hub keeps the file but reports it as missing. A complete copy would need its own compaction. `TestReaderReturnsADocumentThatTheReferenceLogLacks` is expected to fail.

**Fixed in 0.5.0.** See [omit only content that a hub holds](omit-only-uploaded-content.md).
