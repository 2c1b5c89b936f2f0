# Bug 172: after `export --history` and `import`, a returning tablet revived a deleted order

**Found by** the tester of the operator's tools. A tablet held generation 1 while the hub edited past `revs_limit` and the database was moved.
Its unedited revisions came back as a live leaf of a deleted order, and as a false conflict.

**Cause.** The export had neither the version vector nor the fingerprints, so nothing showed that a pruned revision was superseded.

**Fix.** If a path is pruned, `routing` has an `ancestry` with both, and with the ids of the document and all its leaves. The version vector serves
native peers, also those that only pull. The fingerprints serve stock peers and identical edits. The import applies them only once the document
contains every listed leaf. Each line carries them, or only the last of a document with over 16 leaves.

**Attempts.** Merging the version vector with each line was rejected on paper: it covers the leaves of lines that are still to come, removed or
refused, so a sync would delete those from peers.

**Tests.** `TestImportOfAHistorySupersedesPrunedRevisions`, `TestImportedAncestrySupersedesOnlyPrunedRevisions`, `TestMalformedAncestryIsRefused`.

**Cost.** By calculation, 11 bytes on each line for each pruned revision: 175 KB for a branch with 16,384 of them.

**Left.** The bug remains for an export of 0.3.0 or earlier, for a document of which a line was removed (`TestImportOfAPartialHistorySupersedesPrunedRevisions`), and for one with over 16 leaves whose lines were reordered.
