# Bug 21: a rebuild without a manifest reverted `_local` documents

**Found.** Known from the design of the salvage. The tester of the limits showed it with a constructed disk image.

**Cause.** Without a manifest, leftover inputs of a compaction are read too. The output has the sequence number 0 and no deletions, so the inputs won.

**Fix.** A first pass finds such inputs by keys whose values tell their order: pointers, counters, and a new count of the writes of local documents.
Within the key range of an intact output, its inputs are ignored, and so are their range deletions.

**Attempts.** The documents' own versions do not order them: a client chooses the version, and it starts again after a deletion. Ignoring a whole
input would lose data after an interrupted compaction, whose outputs cover only part of it.

**Tests.** `TestRebuildWithoutAManifestIgnoresTheInputsOfACompaction`, for an edit and a deletion.

**Cost.** One more small key in each write of a local document. A rebuild without a manifest reads the tables twice.

**Left.** An input that shares none of those keys with its output is not recognized.
