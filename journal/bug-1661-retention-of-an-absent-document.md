# Bug 1661: peers could not copy a retention whose document is absent

**Found** by a tester model, from the lead in [bug 1520](bug-1520-long-retention-key-stalls-a-recovery.md).

**How it showed.** A hub stored a retention for an id without a document, as an import does whose document was refused. Its peer logged a warning and retried without end, and `export --history` omitted the file. The loss of that hub's disk would have lost it.

**Cause.** A server lists every retention to a caller with full access, but served content only for an existing document.

**Fix.** Such a caller also gets the content that is retained for an absent id. Refusing the upload instead would fail an import, whose retentions can overtake their documents.

**Test.** `TestPeerCopiesARetentionOfAnAbsentDocument`.
