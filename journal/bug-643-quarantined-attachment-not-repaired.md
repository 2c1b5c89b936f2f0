# Bug 643: a damaged attachment of a quarantined edit is not repaired

**Found by** seed 524011417. The only hub had lost its disk, so a tablet's edit waited in the quarantine. Damage then destroyed the tablet's copy of its photo.

**Cause, by the code.** A tablet requests lost content after it has merged the upstream's state, and under the document's id. The hub has the content only in the
pending record, and here it answers with a removal. Reads of the photo fail with an error; nothing is lost.

**Open.** A fix must serve a record's content to its sender, and request content after a removal. A record may also hold content that a former reader has only referred to,
so serving it needs an access rule. `TestSenderCanFetchTheAttachmentOfItsPendingRecord` is expected to fail, and covers the first part.

**One attempt,** 70abca9c, is in history only. Its test failed once with a continuous link, for an unknown reason.

**Seeds 950014077 and 950016390** show it too, the second on a depot. In each, the damaged file belongs to a document that the node lists as refused and in the quarantine. They are not in `failed_seeds`.
