# Bug 195: an import kept superseded leaves, and reopened a delete conflict

**Found by** the tester model of the operator's tools, after the fix of bug 172.

| Trigger | Symptom | Cause | Fix |
|---|---|---|---|
| A document gets over `revs_limit` edits during an export, or between two that are both imported | A deleted order is live, or has a false conflict | The earlier line's leaf has a dot of the target, which the export's version vector does not cover | The import removes a leaf that the fingerprints name |
| The target prunes a document only after the move | The same, on a tablet that only reads | Only a pruned document had an `ancestry` | Every document has its version vector |
| A later export has a resolved delete conflict | The target lists it as open | The earlier import counted as a concurrent edit | The export's counter decides if it has seen both leaves |
| An offline device resolves a delete conflict, or recreates a deleted order, during the move | The conflict opens again | An imported tombstone had only a new dot, so the device seemed not to have seen it | Each leaf also keeps its exported dots |
| The source edits and deletes a document that the target has edited | No delete conflict is listed | The import guessed as for a stock peer | The `ancestry` tells that the document is deleted |

The tester model of the first three fixes found the last two triggers.

**Tests.** `TestImportedTombstoneIsKnownToAnOfflineResolution`, `TestImportedDeletionOfALaterEditConflictsWithTheTargetsOwn`,
`TestLaterExportSupersedesThePrunedLeavesOfAnEarlierOne`, `TestImportedDocumentThatIsPrunedLaterSupersedesACopy`, `TestLaterExportDecidesTheDeleteConflictOfItsOwnLeaves`.

**Cost.** Each line of `export --history` repeats its id and the document's leaves, and has its version vector and dots.

**Left.** A user's import applies no `ancestry`, and is refused only if a path is already pruned.
