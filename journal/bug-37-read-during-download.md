# Bug 37: an on-demand read answered 404 for a live document

**Found by** the tester models of attachments and of histories, by replacing the photo during its download.

**Cause.** After the download, the read checked the reference against the current state.

**Fix.** It opens the content that it has viewed, and downloads it also if the document has lost it since.

**Test.** `TestReadOutlastsTheReplacementOfItsAttachment`.

**Cost.** None.
