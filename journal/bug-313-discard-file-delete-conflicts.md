# Bug 313: the import of a discard file got delete conflicts wrong

**Found by** the tester model of the operator's tools, who compared 131 histories with an ordinary sync. A refused deletion after over `revs_limit` edits lost to a hub's edit without a listed conflict,
and a refused resolution left its delete conflict open.

**Cause.** The file had no delete conflict counter, so the import guessed as for a stock peer.

**Fix.** The file's ancestry has the counter, which an administrator's import merges once the document contains every exported leaf. It closes no conflict if the server has a tombstone that the file lacks.
A first version only checked whether the exported document was deleted. That corrected 1 of 16 differing histories, because a tablet pulls the hub's edit before its discard. With the counter, 2 differ.

**Tests.** `TestImportOfADiscardedDeletionListsOnlyAConcurrentEdit`, `TestImportOfADiscardedResolutionClosesOnlyItsOwnDeleteConflict`.

**Cost.** One member in the file.

**Left.** If the tablet has resolved a conflict by deleting the leaf that the hub has kept, the import still guesses a delete conflict: `TestImportOfADiscardedOppositeResolutionIsNoDeleteConflict` is expected to fail.
No fix was tried. A user's import applies no ancestry, and so always guesses.
