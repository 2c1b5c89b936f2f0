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

**Routing.** The tester who checks histories found two faults of the first fix. A rebuild that lost the only live leaf kept the tombstones of resolved conflicts, and every node listed a
delete conflict. And one that lost the leaf of a move returned the order to its former crew, on every node. The routing rules read a subset of the leaves as a later state. Now:

- Tombstones alone are not kept if the header says that the document is live. An unsent resolution whose winner is lost is thus lost whole.
- A salvaged state whose leaves would route it elsewhere gets its assignment forced, under the same number, and no move is derived from a sender with a forced assignment.
- A merge applies no routing rule if one side is salvaged and has no edit that the other lacks. The test for a concurrent deletion knows aliases.

`TestRebuildOfAWideDocumentChangesNoRouting` compares random histories of two hubs with and without damage. Of 1,500 seeds, 196 differed before, 26 with the forced assignment alone,
and 3 with all rules; the test runs 200. Those 3 list one more delete conflict. In seed 546 the lost tombstone had been overridden by an unsent edit, so the peer's copy counts as an unseen deletion:
`TestRebuildOfAWideDocumentReopensNoDeleteConflict` is expected to fail.

**Attempts.** Reducing the version vector to the kept leaves' own dots was rejected on paper: one writer often issues the dots of many leaves, so a
kept counter covers a lost leaf or its parent, and the next merge would delete that from the hub. An alias by XOR was rejected because a second salvage would restore the dot.

**Tests.** `TestRebuildKeepsTheReadableLeavesOfAWideDocument`, `TestRepairKeepsTheRestOfAWideDocumentWithLostParts`, `TestReplacementOfADamagedWideDocumentKeepsItsUnsentEdit`,
and those of `internal/revtree/salvage_test.go`.

**Cost.** One more dot and one more version vector entry for each kept leaf, on every node. A merge does one hash and two lookups for each dot that the other side does not cover.

**Left.** A kept leaf does not supersede an ancestor that it had pruned before the damage. `TestSalvagedLeafSupersedesAnAncestorThatItHasPruned` and `TestSalvageDiscardsALeafWhoseDescendantHasPrunedIt` are expected to fail,
and simulation seeds 112005875 and 112007136 fail so. By their traces, so do 132001250 and 141005213. The conflict ends when a node that covers the kept leaf merges the state, so it lasts only after more than `revs_limit` unsent edits.

The readable parts cannot decide that case. Let a node hold the roots A and B, and extend each beyond `revs_limit`, to X and Y. It loses Y. The remaining bytes,
fingerprints included, are the same whether X descends from A or from B. A peer that still holds A and B must keep the ancestor of Y, which is the last copy of that branch, so it must keep both.
Recording the branch would not suffice: a merge that discards a leaf by its dot does not learn which leaf descends from it.

A document whose leaves all came from the upstream is still deleted and fetched again, because a node without a write grant could never
upload the new dots. If the register's own entries are lost, the node routes by the leaves until its next merge. A document with a damaged part in an intact block stays unreadable until a peer sends it.
