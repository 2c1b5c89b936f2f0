# Bug 643: a damaged attachment of a quarantined edit is not repaired

**Found by** seed 524011417. The only hub had lost its disk, so a tablet's edit waited in the quarantine. Damage then destroyed the tablet's copy of its photo.

**Cause, by the code.** A tablet requests lost content after it has merged the upstream's state, and under the document's id. The hub has the content only in the
pending record, and here it answers with a removal. Reads of the photo fail with an error; nothing is lost.

**Fix.** A record lists the content that its last sender has supplied, and serves only that to it: the record may also hold content that a former reader has only referred to.
When an upstream answers the request for a damaged document with no state, the node downloads the lost attachments as it does missing content.

**Left.** The content comes from the server to which the device pushed, or from that hub's peers.

**Cost.** 47 bytes in a record for each supplied attachment.

**Tests.** `TestDeviceRepairsTheAttachmentOfItsQuarantinedEdit`, `TestSenderCanFetchTheAttachmentOfItsPendingRecord`, `TestFormerReaderGetsNoContentThatItsQuarantinedEditOnlyRefersTo`.
