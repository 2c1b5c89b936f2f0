# Bug 273: importing the export of a `discard` gave a false conflict

**Found by** the tester model who checks histories. After 120 refused offline edits, a `discard` and an `import`, the hub showed generation 1 beside its descendant.

**Cause.** The export had only the pruned path.

**Fix.** The export of a single pruned leaf has its fingerprints, and an administrator's import extends the leaf that they name. It omits the routing and
the version vector of `export --history`, which would admit channels that the server has refused.

**Test.** `TestImportOfExportedLeavesReplacesAPrunedAncestor`.

**Cost.** 11 bytes in the file for each pruned revision. A user's import still gives the conflict, as in bug 172.

**Several leaves.** The tester model of the operator's tools found the conflict again in any order with a second leaf, even an old tombstone. Such an export now has the fingerprints too.
They do not tell which leaf is the descendant, so the import removes a leaf only once the document contains every exported one. The winner routes the document.
A first version applied them only on a line above the ancestor's generation, and missed a tombstone that the tablet had written. Test: `TestImportOfSeveralExportedLeavesReplacesAPrunedAncestor`.
If the server has pruned one of the other exported leaves, the ancestor still stays as a conflict: `TestImportReplacesAPrunedAncestorAfterTheServerPrunedAnotherExportedLeaf` is expected to fail.
