# Bug 273: importing the export of a `discard` gave a false conflict

**Found by** the tester who checks histories. After 120 refused offline edits, a `discard` and an `import`, the hub showed generation 1 beside its descendant.

**Cause.** The export had only the pruned path.

**Fix.** The export of a single pruned leaf has its fingerprints, and an administrator's import extends the leaf that they name. It omits the routing and
the version vector of `export --history`, which would admit channels that the server has refused.

**Test.** `TestImportOfExportedLeavesReplacesAPrunedAncestor`.

**Cost.** 11 bytes in the file for each pruned revision. A user's import still gives the conflict, as in bug 172.
