# Bug 195: an import kept superseded leaves, and reopened a delete conflict

**Found by** the tester of the operator's tools, after the fix of bug 172.

| Trigger | Symptom | Cause | Fix |
|---|---|---|---|
| A document gets over `revs_limit` edits during an export, or between two that are both imported | A deleted order is live, or has a false conflict | The earlier line's leaf has a dot of the target, which the export's version vector does not cover | The import removes a leaf that the fingerprints name |
| The target prunes a document only after the move | The same, on a tablet that only reads | Only a pruned document had an `ancestry` | Every document has its version vector |
| A later export has a resolved delete conflict | The target lists it as open | The earlier import counted as a concurrent edit | The export's counter decides if it has seen both leaves |

**Tests.** `TestLaterExportSupersedesThePrunedLeavesOfAnEarlierOne`, `TestImportedDocumentThatIsPrunedLaterSupersedesACopy`, `TestLaterExportDecidesTheDeleteConflictOfItsOwnLeaves`.

**Cost.** Each line of `export --history` repeats its id and the document's leaves, and has its version vector.

**Left.** A user's import applies no `ancestry`, and is refused only if a path is already pruned.
