# Bug 21: a rebuild without a manifest reverted `_local` documents

**Found.** Known from the design of the salvage. The tester model of the limits showed it with a constructed disk image.

**Cause.** Without a manifest, leftover inputs of a compaction are read too. The output has the sequence number 0 and no deletions, so the inputs won.

**Fix.** A first pass finds such inputs by keys whose values tell their order: pointers, counters, and a new count of the writes of local documents.
Within the key range of an intact output, its inputs are ignored, and so are their range deletions.

**Attempts.** The documents' own versions do not order them: a client chooses the version, and it starts again after a deletion. Ignoring a whole
input would lose data after an interrupted compaction, whose outputs cover only part of it.

**Tests.** `TestRebuildWithoutAManifestIgnoresTheInputsOfACompaction`, for an edit and a deletion.

**Cost.** One more small key in each write of a local document. A rebuild without a manifest reads the tables twice.

**Second fix.** An input that shared none of those keys with its output was not recognized. The value of a local document now has the write count too, so
every edit orders its own tables (`TestRebuildWithoutAManifestRevertsNoLocalDocument`). It costs 7 bytes for each.

**Third fix.** A deleted local document returned if the input with its deletion was gone and an older one remained: no file then told of the deletion.
A deletion now stores a tombstone with a write count, which orders tables like an edit (`TestRebuildWithoutAManifestRevivesNoLocalDocument`).
Each deleted id keeps its key and 9 bytes for good. That was first rejected for the sake of checkpoints, but only a client's explicit deletion writes one.
