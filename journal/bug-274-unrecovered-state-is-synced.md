# Bug 274: a server sent the old state of an unrecovered document

**Found by** the tester model of the operator's tools.

**Symptom.** The restored hub answered 503 for an order, and its former crew's tablet showed it again, older than its own edit.

**Cause.** Only reads by clients were guarded.

**Fix.** A server sends subscribers an error in place of that state, so they set the document aside and retry. Omitting the offer would move their checkpoint past it for good. Peers still get the state, or two restored hubs could wait for each other.

**Test.** `TestUnrecoveredDocumentDoesNotReturnToItsFormerCrew`.

**Cost.** A subscriber that requests such a document is not caught up until the server has it.

**Second fix.** The tester model of the fix showed that another device's upload of an offline edit raised the document's sequence, and so ended the withholding.
It now lasts as long as the 503, whatever the sequence (`TestOfflineEditDoesNotReturnAnUnrecoveredDocumentToItsFormerCrew`). Until then the
server's subscribers do not get each other's edits of that document, and afterwards their retry takes up to a minute.
