# Bug 6: a rebuild deleted the readable leaves of a wide document

**Found.** The tester of the operator's tools. 20 damaged bytes in one of 20 leaves cost an unsent edit of another leaf, which was in an intact log.

**Cause.** A state whose parts did not match its digest was deleted whole.

**Fix.** The rebuild joins the readable leaves, also those of an older narrow record, into a new state. It works without the record and the pointer
too. Each leaf gets a dot of a new writer id, and of the version vector only the register stays.

**Attempts.** Reducing the version vector to the kept leaves' own dots was rejected on paper: one writer often issues the dots of many leaves, so a
kept counter covers a lost leaf or its parent, and the next merge would delete that from the hub.

**Tests.** `TestRebuildKeepsTheReadableLeavesOfAWideDocument`, `TestRepairKeepsTheRestOfAWideDocumentWithLostParts`.

**Cost.** One more dot on each kept leaf, on every node. A kept leaf that other nodes have superseded is recognized by a path or a fingerprint, or
becomes a conflict. Simulation seeds 110000377, 112005875 and 112007136 failed so, right after a rebuild; `TestSalvageDiscardsALeafWhoseDescendantHasPrunedIt` is expected to fail.

**Left.** A document whose leaves all came from the upstream is still deleted and fetched again, because a node without a write grant could never
upload the new dots. If the register's own entries are lost, the node routes by the leaves until its next merge. A part that fails its checksum inside
an intact block starts no rebuild, and a peer's copy then replaces the whole state.
