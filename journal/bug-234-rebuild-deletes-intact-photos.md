# Bug 234: after a rebuild, the only hub deleted or withheld intact photos

**Found by** the tester of the operator's tools. After 512 bytes of a table were zeroed and repaired, an on-demand tablet returned all 200 orders, and 28 photos were lost although their files were undamaged.

**Cause.** A rebuild discarded the references of attachments. A hub without a source ends its recovery at once, and then collected the files of the lost documents.
If the tablet came first, nothing showed that a file belonged to its order, so the hub treated the content as missing.

**Fix.** On a server with on-demand nodes, a rebuild turns each readable reference of a lost state into a retention, for the channels of its salvaged pointer.
A reader of those channels may refer to the file in that document. A file without any readable reference is retained too, for no document.

**Test.** `TestRebuildRetainsTheAttachmentsOfALostDocumentForItsReaders`, `TestRebuildRetainsAFileWithoutAReferenceForTheRetention`.

**Cost.** Such a rebuild reads two more keys for each attachment. Files that were garbage at the repair stay for 30 days, unless the disk fills.

**Left.** If the reference or the pointer is lost together with the record, as in a damaged log, the file is kept but counts as missing, unless a node that may read every channel returns the document.
The hub then has only the sender's digest, exactly as for a device that names another crew's photo. Accepting it would make a digest a credential.
`TestReaderReturnsADocumentThatARebuildHasLostWithItsIndexes` is expected to fail.

The tester of the fix found that 4 of 16 rebuilds still deleted intact files, probably because the record of on-demand nodes was lost in the same block. That case has no test.
