# The promise check of 0.5.0

A model that wrote none of the code checked the promises against recorded histories of real processes, after routing by assignments,
pending records and the witness gate had replaced the old rules. The first runs used 3147d5bb, and the repeat 048c37c5.

## The promises

| Promise | Source | Check | Result |
|---|---|---|---|
| An acknowledged write survives a crash; a replicated one is never lost | Requirements, guarantee 1 | Histories | Holds |
| A leaf disappears only when it is extended, and has its body and attachments | Requirements, guarantee 2 | Histories | Holds |
| Replicas converge on leaves, winner, conflicts and channels | Requirements, guarantee 3, dropping.md | Histories | Bug 407 |
| A node reads its own writes, and refuses stale ones | Requirements, guarantee 4 | Histories | Holds, except for forwarded stock pushes |
| No stall and no false conflict after pruning (`revs_limit` 1 and 4) | Requirements, guarantees 5 and 6 | Histories | Holds, with guarantee 6's exceptions |
| A successful sync covers both sides; a status is never early | Guarantee 1, status.md | Histories, collisions | Bug 400 |
| A hub's move holds; exactly one of two moves does; the loser is listed | dropping.md | Histories | Holds |
| A former crew's edit arrives as a conflict, and that crew reads no later body | dropping.md | Histories | Bug 403 |
| An edit against a deletion is listed | dropping.md | Histories | Holds |
| Creating another crew's id grants no read, also after a release | dropping.md | Collisions | Holds |
| A creation needs only write grants | security.md | A reproduction | Bug 401 |
| A refused push reaches both hubs with its attachments; the metric counts it; its author keeps and lists it; a release moves nothing | security.md | Collisions | Bug 400 |
| Without a lost disk, no legitimate edit needs a release | The design of routing | Histories | Bug 407 |
| An upgrade under load loses nothing; tablets of 0.4.0 lose no move | The design of routing | Histories | Bug 402 |
| A hub on an old disk catches up before it answers, and accepts no revoked token | recovery.md | Restores | Tokens hold. Bug 406, and a stale peer (below) |

## Method

**Histories.** 1 to 3 hubs, 3 depots and 12 tablets run behind proxies, with a client each. Clients edit, move, delete, resolve, import and create ids again.
Nodes are killed, paused, partitioned, reset, compacted, restored, emptied, cloned and damaged. Every reply is compared with an unpruned edit graph.
There are 15 configurations, five of them with binaries of 0.4.0. Six planted defects were all reported. The new rules changed these expectations:

| Before | Now | Strictness |
|---|---|---|
| A sole live leaf names the current channels | Otherwise `channel_conflict` is set, and only then, on every node and in `_conflicts` | Exact |
| Concurrent moves may give a union; a deletion may narrow it | The channels are those of one write. Only a 0.4.0 tablet's deletion narrows | Stricter |
| Any server's move overrules a tablet's | A hub's overrules a depot's or a tablet's | Follows the new rule |
| A depot shows what a sync or a stock push gave it | It may hold a pending record, which must reach the hubs | Weaker; guarantees 1 and 4 now say so |
| A hub regains lost moves by itself | After a server's disk loss the checker releases that document's records, and after the only hub's unnoticed restore it overrides the recovery. Any other remaining record is a violation | Weaker: a released document may then be with any crew that a write named |
| A resolution has seen a deletion if it has seen its tombstone | Not if that node wrote the same tombstone as one of several leaves | Weaker, by the documented definition |

**Collisions.** Four crews create, edit and delete about 75 shared ids under the same faults, and never move one. Each write must be merged or quarantined,
and no crew may read another's body. Then 70% of the documents are released and the others discarded, and four nodes are killed.

**Restores.** A hub issues and revokes a token and moves an order while its peer is down. It then returns to a snapshot, a copy, a backup or an empty disk, under load.
Its witnesses return after 0 to 12 s, and it is read continuously.

## Findings

| Bug | What happened | State |
|---|---|---|
| 400 | After a hub had displaced a creation, its holders called it uploaded | Fixed in c34d5515 and 19e0cfaa |
| 401 | `_replicate` quarantined a creation whose sender may write but not read it | Fixed |
| 402 | `coppice check` called a hub corrupt after an upgrade under load | Fixed in 556a9e96 |
| 403 | After a 0.4.0 tablet's move, a former crew's stock edit counted as a move | Fixed in 556a9e96 |
| 406 | If only depots report a hub's disk as old, the hub does not copy their moves, and the former crew has the order again. `override-recovery` ended it each time | Open. Trusting the report would let a depot give itself the assign grant. Hubs would have to sign assignments |
| 407 | A cut-off depot moved an order to a foreign channel and back, and a tablet's concurrent move won. The hubs refused the depot for ever, because it does not hold the source of its second move | Fixed in 82384580 |

For 407, a hub now omits a correction of an overruled move. Keeping it as provisional was rejected: another hub could finalize the first move,
and the correction would then apply without the check that its author has every edit.

Smaller observations:

- A hub on an old or empty disk serves once a stale peer has delivered, although a depot with later writes is still absent. It gave stale answers in 4 of 12 restores with two hubs, until that depot connected.
- A discard covers one route. The same push through another server makes a new record, as security.md now says.
- A tablet that fails over after a depot has acknowledged its pending record learns of the refusal only at its next sync. That showed in 2 of 39 collision runs; a third looked the same and was not diagnosed.
- Once, a hub on an empty disk logged "the hub's keys are not published" after a write conflict on its own pin. Maintenance repeats that write.

## Results

At 048c37c5, **28 of 30 histories were clean**, and both others showed bug 407. They had 71,620 acknowledged writes, 767 faults, 199,431 checked reads,
13,600 checked routings and 42,379 secrecy checks. No revoked token was accepted in 24 restores.

At 64ee9c15, 251 of 285 reproduction scripts passed; those for load and scale were not run. The other 34:

| Scripts | Why they fail |
|---|---|
| 7 with tablets of 0.2.0 or 0.3.0 | Those releases no longer sync. They passed with 0.4.0 in their place (5c2b) |
| 9 with older servers, and `resolve_on_previous_server_loses_photo` | Such servers are refused. Against a 0.1.0 server, `resolve` again discards attachments without an error |
| `old_roaming_tablet_return_overruled`, `old_tablet_move_through_foreign_depot_ignored`, `foreign_depot_edit_blocks_roaming_tablet`, `partitioned_hub_gives_order_to_other_crew` | They expect a foreign depot to store or move a document, or two creations to merge |
| `long_history_edit_refused`, `restored_hub_refuses_edit_without_attestation`, `url_token_depot_move_refused`, `migrated_tombstone_has_no_channels` | The edit now waits for a release: after a lost disk, or as bug 15 |
| `backup_contains_attestation_key`, `rollback_invalidates_attestations` | Attestations are gone |
| `lost_attachment_not_requested_from_lagging_client`, `hidden_edit_refusal_not_reported` | The hub waits for a witness. With an override the first passes, and in the second the hub does not refuse the depot's creation |
| `import_resumed_couchbackup`, `retained_files_block_new_attachment` | The changelog lists both changes |
| `tablet_waits_for_two_fsyncs` | It failed before |
| `compact_reports_success_after_failure`, `summary_limit` | Setup errors, not diagnosed: the script's filler exhausts its volume; the hub closes the connection of its mock. `summary_limit` passed at 3147d5bb |

At 43a70334, on an overloaded machine, 274 of all 313 scripts passed, five of them after a setup error in their first run. The other 39:

| Scripts | Why they fail |
|---|---|
| 6 with tablets of 0.2.0 or 0.3.0 | They pass with 0.4.0 in their place |
| 9 with older servers, and `resolve_on_previous_server_loses_photo` | As above. `upgrading.md` now names the loss in `resolve` |
| `summary_limit` | Its mock sends the `Hello` of 0.1.0, and the hub closes the connection |
| The 4 with a foreign depot or two creations, 2 with a release, 2 with attestations and 2 in the changelog | As above |
| The 2 above with a witness, `restore_leaves_old_tablet_without_order`, `eviction_after_hub_restore` | Their setup expects a restored hub to serve before its depots have uploaded |
| `link_without_channels_keeps_reassigned_order`, `depot_without_grant_claims_channel`, `url_token_depot_move_refused` | Their setup expects a generated link with `channels` and without `follow_groups` |
| `aged_edit_cost` | A depot without an upstream refuses a stock copy above generation 1. On a hub it passes, with a ratio of 1.2 |
| `replaced_hub_sends_whole_bodies`, `failover_scans_whole_channel`, `photo_on_wide_document_leases_every_photo`, `aged_sync_bytes` | **Missed costs:** ratios of 16.9, 8.9 and 3.1 against 1.4, 3 and 2, and a catch-up of 842 KB. The second and third are processor times of single runs |

## Not checked

Power loss and full disks under load; QUIC, because the proxies carry only TCP; real PouchDB, CouchDB or RxDB clients in histories; buckets; the quarantine's CLI, console
and limits; retries after a grant changes; key rotation; rollback to 0.4.0; the 10 s without a hub during an upgrade; the full scale.

After the fix of 407, only ten histories ran, with both failing seeds; all were clean. Timing differs between runs, so the test in `overruled_correction_test.go` is the evidence. Nobody else has reviewed that fix.

## The second check

A second checker, who also wrote none of the code, repeated the check with shards, failover, merges and the upgrade. **It found no loss and no wrong answer.**
The release commit is f5487695. Its product code differs from 72007c34 only in `internal/server/listener.go`.

| Promise | Source | What was checked, over all four commits |
|---|---|---|
| No acknowledged write is lost; a node or a region reads its own writes and refuses stale ones; replicas converge | Requirements, guarantees 1 to 4, shards.md | 378,648 acknowledged writes under 3,453 faults |
| After 201 with `w=2`, both hubs or regions have the write | Guarantee 1 | 11,374 writes, against every later read of a hub. 70 times, the author then lost its disk, and so did a hub if the author was none |
| A successful sync covers both sides | Guarantee 1 | 12,751 syncs beside a continuous session, 6,701 of them with a concurrent local write |
| No 404 or short listing for an unreachable shard; one feed holds across hubs and regions | shards.md | Throughout, with 434 accepted move requests, drains, `remove-hub --force`, backups and the conversion of two hubs |
| Clients leave a killed or paused hub; a region serves alone | failover.md, shards.md | 900 edits during outages. All arrived, the slowest after 1.9 s |
| A merge has every edit of both sides, follows its rules, and decides no real conflict | history.md | 2,794 automatic merges |
| History names the right author and change | history.md | 122,949 rows. Missing rows and authors were only counted, because a lost disk or 0.4.0 explains them |
| Generation 60 against 900 merges; a merge neither moves nor restores; `_diff`, revert and grants | Requirements, history.md | Scripted cases at 6f320016 and f5487695 |
| An upgrade in the documented order loses nothing | upgrading.md | 22 fleets of real 0.4.0 binaries under load. In 13, two tablets stayed on 0.4.0 |

**Operations** is a new checker. Each body names every operation that it includes, so the causal order determines the content of each leaf, also of a merge.
It runs 9 to 13 nodes for about a minute, in 12 configurations. Six have no proxies, so QUIC and groups are not disabled.
**Histories** is the first check's method, with 11 to 13 nodes, in 10 configurations. Its changes for the new rules were written again, with one addition for
`merged_into` tombstones. A released document's routing is not checked. Both checkers reported all of their planted defects. Every seed was new, except seed 1 of `test/faults`.

| Commit | Histories, clean of all | Operations | `test/faults` |
|---|---|---|---|
| a906ca26 | 16 of 18 | 18 of 18 | 6 of 6 |
| 6f320016 | 25 of 25 | 12 of 13 | 0 of 2 |
| 72007c34 | 38 of 44 | 20 of 20 | 6 of 7 |
| f5487695 | 3 of 3 | 19 of 19 | Not run |

### The 12 runs that were not clean

None was repeated, and none was traced to the product.

| Runs | Report | Cause |
|---|---|---|
| 5 histories | An error in a hub's log: "database is older than another server has seen it" | Each of those hubs had been restored, so the message is true. The checker rejects every logged error |
| 2 histories | A sync succeeded too early | A depot that had moved the order away, or lacked the hub's move, did not show the push. That is guarantee 1's pending record, and the edit reached the hubs. The checker now exempts the first case |
| 1 history | Lost edits with `revs_limit` 1 | The checker did not link a creation to its tombstone. Corrected |
| 1 of operations | `pending_edits` was 0 too early on a tablet of 0.4.0 | The checker did not read that tablet's foreign depot. The edit reached the hubs. That tablet is now exempt |
| 2 of `test/faults -sharded` | A timeout of `SyncFleet`, and so no final reads | Three fleets shared three cores at `nice 19`. In the record that was saved, the syncs succeeded, but took up to 38 s each. These runs prove nothing |
| 1 of `test/faults -sharded`, seed 32000 | Five "lost edits" in a region | **The test is wrong, and was not changed.** After hub-4 lost its disk, it required the whole region to have caught up. All five ids are in shards 0 and 2, on hub-2, which kept its disk and was only stale after a partition. `MustCatchUp` should cover only the shards of that hub |

### Late changes

Reading 6dbdaaec, c94f9937, 3f163cf3 and a906ca26 found no defect. Two configurations aim at them, with constant one-shot syncs, concurrent writes and silent links.
The code lets an overtaken sync end before it has the server's merge, which history.md does not mention. That did not occur in 24 scripted attempts.

**One report stays unexplained.** In another model's sharded run, shortly before a906ca26, a tablet kept generation 1 of a reassigned order for 3 minutes. No record was saved.
It recurred in none of the seven sharded runs of `test/faults` that reached their final reads. Nor did 16 scripted variants show it: an emptied or killed depot and gateways, a foreign depot, a stale gateway, and a second creation.

### Not covered

Power loss, full and slow disks; the full scale and the failover times of failover.md; standby checkpoints, which need 512 documents; hints through a depot; `gateway assign` and `drain`;
the loss of every disk of a region; deletions and moves with `auto_merge` under faults; `by_index`, `atomic` and the expiry of history; rollback; stock clients; buckets; the 50,000 seeds and the reproduction scripts.
The checkers are not in the repository, and nobody else has read them.
