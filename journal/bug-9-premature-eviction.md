# Bug 9: a node evicted before any hub retained, or after a discard

**Found by** the tester model of attachments, with a depot that was switched to on demand while cut off, and with an author whose depot discarded its order.

**Cause.** Eviction used a watermark from sessions that had not announced the mode. A discard removed the document from the exclusions.

**Fix.** A session's watermark counts only if its server knows of the on-demand nodes; other sessions are replaced. A server that cannot store that fact refuses the session.
A node evicts nothing of a document that its pull has set aside, or whose removal is unanswered. A client without a subscription is now told of a discard too.

**Test.** `TestNodeEvictsNothingBeforeTheHubsRetain`, `TestAuthorKeepsTheAttachmentOfADocumentThatItsDepotDiscarded`.

**Cost.** The first on-demand node of a database restarts each link above it once.

**What failed.** Sparing every document with a pending refetch kept a tablet above its budget for good, once both hubs had lost a reassignment (1 of 1,500 on-demand seeds).
