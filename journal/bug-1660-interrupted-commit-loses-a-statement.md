# Bug 1660: an interrupted change of a record could lose a concurrent one

**Found** by a tester model, from the lead in [bug 1333](bug-1333-credential-change-conflicts-with-sync.md). A unit test shows it. It was not seen on separate processes.

**How it showed.** A credential's record has two concurrent leaves, and a sync replaces one of them between a hub's read and its write.

- An update then deleted the other leaf one write before it stored the statement that supersedes both. A crash in between lost that leaf, and the tombstone would have replicated.
- Signing the record again could put one statement on the other's leaf, because statements are ordered by hash and leaves by revision. If the second edit failed, its statement was gone without a crash.

**Cause.** Each edit of a write succeeds or fails alone, but the edits of one record depended on each other.

**Fix.** A statement replaces only a leaf that it covers itself. Tombstones follow in a second write, for the records whose statements are stored.

**Cost.** One more fsync for a change of a record with several leaves. A crash before it leaves a superseded leaf, which readers ignore.

**Test.** `TestInterruptedCommitKeepsEveryConcurrentStatement`.
