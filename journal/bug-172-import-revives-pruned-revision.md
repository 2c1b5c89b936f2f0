# Bug 172: after `export --history` and `import`, a returning tablet revived a deleted order

**Found by** the tester model of the operator's tools. A tablet held generation 1 while the hub edited past `revs_limit` and the database was moved.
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

**A device that may only read** cannot push its pruned revision, so the server's fingerprints never met it. A subscriber without edits of its own now requests them, as a hub does,
if a merge would keep a leaf below the start of a new path. Test: `TestPartialImportSupersedesTheCopyOfADeviceThatOnlyPulls`, which now syncs real nodes.
Its syncs also failed for good, because its version vector has writers that the import lacks. A reader's push of exactly the server's leaves is no longer refused.
Cost: that document travels twice, with its fingerprints. A conflict with the device's own offline edit requests nothing.

**Left.** An export of 0.3.0 or earlier has no ancestry, and a user's import applies none, so nothing can tell its pruned revision from a new branch:
`TestImportWithoutAncestrySupersedesAPrunedRevision` is expected to fail. A depot has the fingerprints only if it held a pruned revision too, so a reader behind a new depot keeps its copy:
`TestPartialImportSupersedesTheCopyOfAReaderBehindANewDepot` and `TestImportByAUserSupersedesTheCopyOfAReaderBehindANewDepot` are expected to fail.
A reader that syncs with the hub is not affected by a user's import, because the hub refuses a user's pruned line and has the fingerprints of what it prunes later: `TestImportByAUserSupersedesTheCopyOfADeviceThatOnlyPulls`.
