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

**Removed lines.** A fingerprint says only that an id had a descendant, which is true without the other lines. So the import now always keeps the fingerprints, and
only the version vector waits for every leaf. Test: `TestImportOfAPartialHistorySupersedesPrunedRevisions`. Bug 195 has three further triggers.

**Left.** An export of 0.3.0 or earlier has neither, so nothing can tell its pruned revision from a new branch. After the removal of a line, a device that may only read
keeps its pruned revision, since it never offers it: `TestPartialImportSupersedesTheCopyOfADeviceThatOnlyPulls` is expected to fail. A version vector that is capped below
the dots of the absent leaves was rejected on paper: it helps only if the device's copy is older than all of them.
