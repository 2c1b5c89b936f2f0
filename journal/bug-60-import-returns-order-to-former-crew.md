# Bug 60: `export --history` and `import` returned an order to its former crew

**Found by** the tester model of the operator's tools, who moved a database in which a reassigned order had a conflict.

**Cause.** The export had neither the register nor the channel history, so each leaf counted as a stock peer's branch, and their channels were united.

**Fix.** Each line has `routing` in `_revisions`, where CouchDB, PouchDB and earlier releases read only `start` and `ids`. An administrator's import merges it as it would a hub's state, so the order of lines and batches does not matter. It keeps the exact numbers, because offline tablets hold them too. A line whose channels were edited is a move.

**Test.** `TestImportOfAHistoryKeepsTheRouting`.

**Cost.** Each line repeats the document's channel history.

**Left.** An export from a server of 0.3.0 or earlier has no routing, and `import` does not warn of that.
Its leaves and paths are the same whichever branch holds the move, so no rule can choose. `TestImportWithoutRoutingReturnsNoConflictToAFormerCrew` is expected to fail.
