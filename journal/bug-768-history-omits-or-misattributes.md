# Bug 768: `_history` omits a change, and `_diff` names the wrong author

**Found** by a tester model, on real processes.

| Fault | Cause | Fix |
|---|---|---|
| Two offline saves, of which the second replaced a signature of 3 KB, gave two rows without changes | A tablet sends no delta above 2 KiB, so the first save has a record but no content. The second row stopped at it | A row spans such revisions of its own uploader. It spans no other's, or its revert would undo them |
| A reopened order was attributed to its creator | The search followed the first parent with an equal value, here a merged branch from before the closing | It follows all such parents, and takes the latest revision that set the value |

The first save alone still cannot be reverted, because no server has its content. The manual now states the 2 KiB.

**Tests.** `internal/revhistory/attribution_test.go`.
