# The promises of 0.6.0, and their check

A tester model that wrote none of the code listed what the manual promises beyond [0.5.0](promise-check-0.5.0.md), and checked recorded replies of real processes against it.
The known issues are excepted throughout. The checkers are not in the repository.

| Checker | Fleet | Compares the replies with |
|---|---|---|
| **H**istories | 1 to 3 hubs, or 2 with shards and gateways; 2 or 3 depots; 8 or 12 tablets; a proxy on each link | An unpruned edit graph, and the rules of dropping.md |
| **O**perations | 2 hubs, 2 depots, 4 tablets and 2 stock devices; one operator action at a time | The same graph, after each step |
| **F**leet | Groups, `auto_merge` and QUIC; 2 hubs, or 4 with shards and 4 gateways; 2 depots; 8 tablets | The causal order of the edits, which each body lists |

The faults are kills, pauses, partitions, slow and breaking links, compactions, restores, copied, empty and damaged disks, revocations, key rotations, and moves of orders, tablets, crews, depots and shards.
H and O also cover the six guarantees, dropping, secrecy, status and feeds as in 0.5.0. "Tests" means that only the repository's own tests check a promise.

| Page | Promise | Check |
|---|---|---|
| guarantees | After 201 with `w=2`, every later read of any hub has the write, whichever disk is lost | F |
| guarantees | A push that a depot holds as a pending record reaches the hubs | H, O |
| dropping | The current channels are those of one write; a hub's move beats a depot's or a tablet's; a deletion moves nothing | H, F |
| dropping | `channel_conflict` is set exactly if no live leaf names the current channels | H |
| dropping | The winner of two hubs' moves; corrections; two creations in different channels; a backup as the only hub's second copy | Tests |
| security | No honest edit stays in the quarantine, unless a server lost its disk or had stale groups; a release merges it everywhere | H, F. **Bug 1601** |
| security | A revocation reaches every hub, gateway and depot, and outlasts their restores | H, O, F |
| security | Discards, forwarders' limits, the assign grant, identity keys, revoked servers | Tests |
| groups | After moves of tablets and crews, also on separated hubs, each node holds exactly its crews' orders, and no edit is lost | F |
| groups | A tablet returns to its depot in 6 or 12 minutes; former grants end | Tests |
| shards | A region reads its own writes and refuses stale ones, on any of its hubs, during moves and drains | F. **Bug 1600**, fixed |
| shards | An unreachable shard gives no 404 and no short `_all_docs` or `_find` | F |
| shards | One `since` holds on all hubs of both regions, and misses no change | F |
| shards | Moves settle after any fault; an emptied or restored hub or gateway refills; `gateway assign` loses no edit; `check` passes | F, H |
| shards | Conversion, `remove-hub --force`, `gateway drain`, `_local`, the loss of every disk | Tests |
| history | A merge has every edit and attachment of both sides, follows `max` and `union`, and decides no real conflict | F |
| history | A merge neither moves nor restores a document; no mergeable conflict stays | F |
| history | Each row names the right author and change. Without a lost disk, a hub has a row and an author for every edit, also after shard moves | F |
| history | The other rules, a stock client's rejection of a merge, revert, expiry | Tests |
| failover | With a hub or gateway killed or paused, every tablet's edit reaches another hub. The check allows 40 s | F |
| failover | The stated times, standby checkpoints, redirects of catch-ups | Tests, benchmarks |
| status | `pending_edits` is 0, or `_upload_status` is `uploaded`, only if a server holds the edit; `last_complete` is never early; `percent` is 100 exactly when caught up | H, F |
| recovery | A hub on a backup, a copy, a volume snapshot or an empty disk gives no stale answer: no 404 for an existing order, and no read without a `w=2` write | F |
| recovery | Overrides; a restore of every hub | Tests |

## Results

The runs used dc4ce88c to 0a7f89cf, mostly at a load average of 100 to 700. They had about 360,000 acknowledged writes, 8,700 of them with `w=2`, 840,000 checked reads, 9,400 automatic merges and 3,600 faults.
**No acknowledged edit was lost, except with the disk of every node that had shown it.** At 0a7f89cf, two rounds of 16 runs with different seeds were all clean.

| Checker | Clean runs | The others |
|---|---|---|
| H | 60 of 65 | 3: with `revs_limit` 1, the checker linked neither a creation nor a resolution's tombstone to its parent. Corrected; those seeds then passed |
| | | 1: after damage, a tablet uploaded a wide document as another creation. That is bug 737, which also affects a live order |
| | | 1: a depot did not show a former crew's stock push at once, as guarantee 4 allows. The checker now only requires that such a push arrives |
| O | 27 of 29 | 2: a depot held a push as a pending record, as guarantee 1 allows. The checker now requires that the depot lists a record; those seeds then passed |
| F | 45 of 48 | 3: a lagging server's merge stayed beside a leaf that had all of its edits. Two were bug 1860, now fixed. In the third, the merge really conflicted with the winner |

Four more runs of O failed before it knew the tombstones with `merged_into`. Bug 1600 was found by reading, and in no random run. F releases the records of a tablet that has changed its crew, so it no longer shows bug 1601.
The slowest measured failover, in the runs before 0a7f89cf, took 3.6 s.

**Can the checks fail?** Each checker reported every defect that was planted in its record: 7 kinds in H, 17 in O and 27 in F. F also reported these patched builds:

| Patch | Reported as |
|---|---|
| `w=2` does not wait | 245 reads without a `w=2` write |
| A merge takes the winner's value in a conflict | 163 merges that decided a conflict |
| `union` ignores the loser | Wrong content, and 177 lost edits |
| A shard's handover and deletion push nothing | 17 lost edits, with partitions. **Without partitions, one run missed it** |

## A second reader

Another tester model traced the leads, and reviewed each exemption that the checkers had gained.

| Exemption | What it could hide | Now |
|---|---|---|
| H: a depot need not show a stock push of a reassigned order at once | Nothing beyond guarantee 4. The push still counts as shown, so its loss is reported | Kept, for depots and gateways only |
| O: a push is complete if the depot lists any record of that document | A missing revision, beside an older record | The records must cover each missing revision. Both seeds that needed it still pass |
| F: a merge beside a leaf with all its edits is only counted | Bug 1860 | Reported if that leaf has the current channels and one of the two wins, unless the order can be deleted or a disk was lost. No planted defect tests this |
| F: every record of a tablet that has changed its crew is released, with its move | A refusal of edits from before the change, which former grants must admit | Only for a missing grant, if the hubs lack an edit that this tablet made after a change. The move is not accepted |
| F: after any server's disk loss, every record of a movable order is released | Any refusal of those orders | Only if the hubs lack a move that preceded such a loss |
| H: a release after a server's disk loss suspends the checks of that order's channels and secrecy | A leak before the release | Only from the release on. The release already required a move or creation before the loss |
| H: a damaged node's "other creation" of a wide document is released | Only bug 737 | Kept |

With new seeds, 18 of a round's 20 runs passed. One had the unexplained `unknown_base` below. In the other, O reported a depot that never caught up after a tablet's revocation: a further case of **bug 281**, for which it has no exemption.

**`unknown_base`.** F now classifies each final case by the bodies. Of 56, 41 had a deleted leaf, 7 a resolution on each side, 3 conflicting common ancestors, and 4 a lost disk.
history.md omitted the third cause, and named only resolutions for the first. One case, an order with 12 live leaves, had none of these signs and did not recur. F then requires a history row for each edit.

**A test's timeout.** `TestDrainedGatewaysAreReplacedWhileDevicesWork` once waited two minutes for a depot's `caught_up` while its tablet wrote continuously. That was no stall: `last_complete` was 5 s old.
With each `fsync` delayed by 30 or 100 ms, the test failed in both runs. It now requires that `last_complete` passes the time of the depot's move during the writes, and `caught_up` after them. It passes with both delays.

## Not checked, and leads

- Power loss, full disks, buckets, real stock clients, earlier releases, and the brief's scale.
- In one run at a load average of 600 to 800, a tablet changed its crew three times within 25 s. It reported `caught_up`, and listed 11 orders of its first crew for over two minutes before it removed them. That was not traced.
