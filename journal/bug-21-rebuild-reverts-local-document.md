# Bug 21: a rebuild without a manifest reverted `_local` documents

**Found.** Known from the design of the salvage. The tester of the limits showed it with a constructed disk image.

**Cause.** Without a manifest, leftover inputs of a compaction are read too. The output has the sequence number 0 and no deletions, so the inputs won.

**Fix.** A first pass finds such inputs by keys whose values tell their order: pointers, counters, and a new count of the writes of local documents.
Within the key range of an intact output, its inputs are ignored, and so are their range deletions.

**Attempts.** The documents' own versions do not order them: a client chooses the version, and it starts again after a deletion. Ignoring a whole
input would lose data after an interrupted compaction, whose outputs cover only part of it.

**Tests.** `TestRebuildWithoutAManifestIgnoresTheInputsOfACompaction`, for an edit and a deletion.

**Cost.** One more small key in each write of a local document. A rebuild without a manifest reads the tables twice.

**Second fix.** An input that shared none of those keys with its output was not recognized. The value of a local document now has the write count too, so
every edit orders its own tables (`TestRebuildWithoutAManifestRevertsNoLocalDocument`). It costs 7 bytes for each.

**Left.** A deleted local document can return, if the input with its deletion is gone and an older one remains (`TestRebuildWithoutAManifestRevivesNoLocalDocument`).
No remaining file then tells of the deletion. A permanent tombstone would, but checkpoints would leave one for each replication that ever ran.
