# Bug 6: a rebuild deleted the readable leaves of a wide document

**Found.** The tester model of the operator's tools. 20 damaged bytes in one of 20 leaves cost an unsent edit of another leaf, which was in an intact log.

**Cause.** A state whose parts did not match its digest was deleted whole.

**Fix.** The rebuild joins the readable leaves, also those of an older narrow record, into a new state. It works without the record and the pointer
too. If the parts add up to the stored digest, only the record was lost, and the state is kept as it was. Otherwise only the register stays of the version vector.

A part that fails its checksum inside an intact block starts no rebuild. A peer's state, a removal or a replicated edit then replaced the whole document.
Each now salvages the readable leaves first, unless its version vector covers them all.

**Aliases.** At first each kept leaf got a dot of a new writer id. A node that had extended the leaf and pruned it did not cover that dot, so the two
became a conflict. A kept leaf now gets the alias of its dot: the same ordinal, under the writer id plus a hash of that ordinal. The entry of an alias covers
no other revision, and any node can compute the dot from it and back. So a merge discards a leaf if the other side proves either. Earlier releases take an alias for an ordinary dot.

**Routing.** The tester model who checks histories found two faults of the first fix. A rebuild that lost the only live leaf kept the tombstones of resolved conflicts, and every node listed a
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

## In 0.5.0

The argument above needs a lost *live* leaf. Most wide documents have one or two, and many tombstones. A rebuild deleted the fingerprints of every damaged document, although they are what
lets a peer discard a pruned ancestor.

**Fix.** The head stores the sum of the live leaves' fingerprints (`State.LiveLeafHash`, 8 bytes); a header without a conflict gives it too. If the salvaged state has that sum, it keeps the fingerprint pages that are
older than the header, and drops the stale leaves that they list. Each such id then has a kept descendant, or is on a branch that a lost tombstone has ended.
`TestSalvageThatLosesATombstoneRevivesNoPrunedRevision` fails if they are never kept, and `TestSalvageThatLosesALiveLeafDiscardsNoAncestorOfIt` if they always are.

**Rejected on paper.**

| Option | Why not |
|---|---|
| Keep the fingerprints above the lost leaves' generations | A stale leaf among the parts makes that bound too low, and a peer's last copy is then discarded |
| Leave unsent paths unpruned | Each edit rewrites the whole path, and `_revisions` exceeds `revs_limit` |
| Store the last acknowledged ancestor in each leaf | The server may hold a later one whose acknowledgement was lost |
| Store each pruned id's child | It would decide the example above while those records survive. It adds at least 8 bytes to every edit, and does not end the case below |

**No fix.** The damage may take any record that links the kept leaf X to its pruned ancestor A, and a node that pulled X across a gap never had one. With a live leaf lost too, A may be the last copy of that branch.
Showing it as a conflict is then the only result that loses nothing. `TestSalvagedLeafSupersedesAnAncestorThatItHasPruned` stays expected to fail.

**Seeds 521019750 and 524001554.** In both, the damage took a live leaf, and the deletions of earlier leaves, which returned from an older table. Their fingerprints
survived, so the rebuild knows that each has a descendant, but not whether that is the lost leaf. A stored child for each pruned id would probably have decided most of them.
It was not built: it adds 8 bytes to every edit, and the same damage can take those records. Discarding such leaves can lose the last copy of a branch.

**Lineages.** Seed 730002248 at 43a70334 failed in the same way, as one of 15,000. A link need not be stored for each id: it is enough that the successive leaves of a branch
share a number. The part of a leaf that has replaced another in a wide state now ends with that leaf's lineage, 8 bytes that never leave the node. Only one leaf of a lineage is live at a time,
so a salvage keeps its latest readable member and loses no branch. The link is in the kept leaf's own part, so no damage takes it alone.

| Option | Verdict |
|---|---|
| Discard each pruned leaf that a kept one may descend from | Rejected on paper: it can discard the last copy of unsent work |
| The head stores the generation of the second live leaf | Not built: it decides only for the winner's branch |
| A lineage in each leaf's part | Chosen |

The reading found a second cause: the salvage compared whole ids, so it missed an earlier leaf that was an [abbreviated ancestor](abbreviated-ancestors.md) of a kept one.
`lineage_test.go` and `TestRebuildThatLosesALiveLeafRevivesNoEarlierLeafOfAnotherBranch` have both. The seed's schedule changed with the size of the parts, so it does not test the fix.
3,000 seeds that always damage a node with a wide document did not reproduce the failure either, so the gain in the simulation is not measured.

An earlier leaf still returns if the kept one forks from it, if it precedes the document's becoming wide, or if one merge brought several leaves across a gap. So does a peer's copy of an ancestor, as above.

**Seed 950010765** is such a case. A damaged sector of a hub's log left 7 of an order's 47 live leaves, and the earlier leaf `4-563ac1`. Imports had superseded that one with a `revs_limit` of 1,
before its kept child `5-10e6e2` arrived from another hub, so neither a path nor a lineage links the two. The checker is unchanged, so the seed is not in `failed_seeds`.

**Seed 960007395** is the case of a fork, at b0c84377. A tablet lost a table with the body of its live leaf `12-694d9c`, and with the deletion of the earlier leaf `1-f19dcc`, which has the same lineage.
The kept leaf `22-35efa1` forks from that branch at generation 11, and has another lineage and a pruned path. A build that logged the salvaged parts showed this, and that the fingerprint of `1-f19dcc` survived.
With `12-694d9c` lost, the salvage must keep `1-f19dcc` as the possible last copy of that branch. The checker is unchanged, so the seed is not in `failed_seeds`.
