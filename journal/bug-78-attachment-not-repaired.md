# Bug 78: a damaged photo was not repaired although a peer had it

**Found by** the testers of attachments and of the operator's tools. One `GET` quarantined a file and fetched nothing, and a depot that was one edit behind was never asked.

**Cause.** `http.ServeContent` discards read errors. A client was asked only if its state was equal.

**Fix.** The reader that the store returns reports damage itself, for every document with that content. Clients are asked by SHA-256, whatever their state.

**Test.** `TestReadThatFindsDamageReportsEveryDocumentWithTheAttachment`, `TestLastHolderSuppliesALostAttachmentBeforeItDrops`.

**Cost.** Each session of a client that may have a lost attachment gets one fetch for it.
