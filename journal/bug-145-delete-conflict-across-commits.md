# Bug 145: a large stock batch lost a delete conflict

**Found by** the tester model of the routing fixes.

**How it showed.** If an edit and its concurrent tombstone fell into different commits of one `_bulk_docs`, no conflict was listed.

**Cause.** The detection skipped every document that an earlier commit of the request had changed, to spare those that the request created.

**Fix.** It skips such a document only if all its revisions are leaves, as after an import.

**Test.** `TestStockDeleteConflictIsFoundAcrossCommits`. **Cost.** None.
