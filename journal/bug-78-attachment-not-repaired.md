# Bug 78: a damaged photo was not repaired although a peer had it

**Found by** the tester models of attachments and of the operator's tools. One `GET` quarantined a file and fetched nothing, and a depot that was one edit behind was never asked.

**Cause.** `http.ServeContent` discards read errors. A client was asked only if its state was equal.

**Fix.** The reader that the store returns reports damage itself, for every document with that content. Clients are asked by SHA-256, whatever their state.

**Test.** `TestReadThatFindsDamageReportsEveryDocumentWithTheAttachment`, `TestLastHolderSuppliesALostAttachmentBeforeItDrops`.

**Cost.** Each session of a client that may have a lost attachment gets one fetch for it.

**An unreadable object.** A bucket that verifies its own checksums answers 200 and sends no byte, which counted as an outage for good. A read now resumes a broken response.
After four in a row without a byte, between which the server has answered the probe, the object is damaged, and is fetched from a peer. A later read undoes a wrong guess.
`TestObjectThatTheServerCannotReadIsDamaged` shows it. An error status for one object is still an outage, because throttling and permissions give those too.
