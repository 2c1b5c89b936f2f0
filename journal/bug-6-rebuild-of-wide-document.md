# Bug 6: a rebuild deleted the readable leaves of a wide document

**Found.** The tester of the operator's tools. 20 damaged bytes in one of 20 leaves cost an unsent edit of another leaf, which was in an intact log.

**Cause.** A state whose parts did not match its digest was deleted whole.

**Fix.** The rebuild joins the readable leaves, also those of an older narrow record, into a new state. It works without the record and the pointer
too. If the parts add up to the stored digest, only the record was lost, and the state is kept as it was. Otherwise only the register stays of the version vector.

A part that fails its checksum inside an intact block starts no rebuild. A peer's state, a removal or a replicated edit then replaced the whole document.
Each now salvages the readable leaves first, unless its version vector covers them all.

**Aliases.** At first each kept leaf got a dot of a new writer id. A node that had extended the leaf and pruned it did not cover that dot, so the two
became a conflict. A kept leaf now gets the alias of its dot: the same ordinal, under the writer id plus a hash of that ordinal. The entry of an alias covers
no other revision, and any node can compute the dot from it and back. So a merge discards a leaf if the other side proves either. Earlier releases take an alias for an ordinary dot.

**False deletions.** The tester who checks histories found that a rebuild which lost the only live leaf kept the tombstones of resolved conflicts, and every node then listed a
delete conflict. Tombstones alone are now kept only with the winner that the header names, or if no header is left. The test for a concurrent deletion knows aliases.
`TestRebuildOfAWideDocumentInventsNoDeleteConflict` shows both. An unsent resolution whose winner is lost is thus lost whole.

**Attempts.** Reducing the version vector to the kept leaves' own dots was rejected on paper: one writer often issues the dots of many leaves, so a
kept counter covers a lost leaf or its parent, and the next merge would delete that from the hub. An alias by XOR was rejected because a second salvage would restore the dot.

**Tests.** `TestRebuildKeepsTheReadableLeavesOfAWideDocument`, `TestRepairKeepsTheRestOfAWideDocumentWithLostParts`, `TestReplacementOfADamagedWideDocumentKeepsItsUnsentEdit`,
and those of `internal/revtree/salvage_test.go`.

**Cost.** One more dot and one more version vector entry for each kept leaf, on every node. A merge does one hash and two lookups for each dot that the other side does not cover.

**Left.** A kept leaf does not supersede an ancestor that it had pruned before the damage. `TestSalvagedLeafSupersedesAnAncestorThatItHasPruned` and `TestSalvageDiscardsALeafWhoseDescendantHasPrunedIt` are expected to fail,
and simulation seeds 112005875 and 112007136 fail so. The conflict ends when a node that covers the kept leaf merges the state, so it lasts only after more than `revs_limit` unsent edits.

The readable parts cannot decide that case. Let a node hold the roots A and B, and extend each beyond `revs_limit`, to X and Y. It loses Y. The remaining bytes,
fingerprints included, are the same whether X descends from A or from B. A peer that still holds A and B must keep the ancestor of Y, which is the last copy of that branch, so it must keep both.
Recording the branch would not suffice: a merge that discards a leaf by its dot does not learn which leaf descends from it.

A document whose leaves all came from the upstream is still deleted and fetched again, because a node without a write grant could never
upload the new dots. If the register's own entries are lost, the node routes by the leaves until its next merge. A document with a damaged part in an intact block stays unreadable until a peer sends it.
