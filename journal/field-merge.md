# Field merge and history

[docs/history.md](../docs/history.md) describes the result. The first half of this entry is about the algorithms, and the second about the fleet.

## Problem

A tablet set `result` on 400 orders while the depot changed `due`. That gave 400 conflicts, and 293 winners hid the inspection.
Nobody could merge them: the ancestor's body is gone, and nothing says who changed what. So servers keep a reverse delta of each leaf
that they replace, and merge from those. The encoding of the state does not change.

| Part | Job |
|---|---|
| `fieldmerge` | `Policy`, `Merger` (three-way merge of bodies and attachments), `ListChanges` |
| `revhistory` | `Record` and its codec, `BuildRecords`, merge markers, `Graph` with `PlanMerge` and `ListDiffRows` |
| `store/history*.go`, `automatic_merge.go`, `policy.go` | Records in the commit's batch, their log, reads, and merges |
| `auth/policy.go`, `replicate/*_history.go`, `node/history.go` | The policy's statement; uploads and merges in a catch-up; the background task |

## Decisions

- **One revision merges all losers.** The design's model merges pairs. With 2,000 branches that hashes a growing body 2,000 times, and adds
  2,000 generations. The marker already has a checksum of a set of losers. `Merger` keeps the result as a lazily split tree, and `ancestry`
  grows by each branch, so a loser costs its own body and a walk of the common ancestors. The pairwise form was not built or timed.
- **Deltas are bytewise, over a canonical snapshot** (attachments, then the canonical body), with `delta.AppendReverse`. Stored bytes would not do: a record
  travels, and a stock peer may reorder members. A delta by member would need a second diff format, and repeats a whole array for one appended note.
- **A deleted branch is rebuilt from the winner,** not from its tombstone, whose delta would be the whole body.
- **Generation 1 has all its parents.** The model treats a root like a gap. Two independent creations still have no base.
- **`max` compares decimals exactly.** Nanosecond timestamps exceed a float64. Equality is that of revision ids, so 1.0 differs from 1; that can only keep a conflict or count as an edit.
- **A rule that cannot apply is accepted,** such as `/a/*/b` without `by_index` on `/a`. Unknown members, duplicate paths and duplicate `values` are refused.
- **A loser's attachment gets the merge's generation as `revpos`,** or a stock peer with the winner's branch would not fetch it.
- **Recursion over several bases** is limited to 256 revisions besides the depth of 8, since depth alone allows exponential work.
- **A merge above the body or attachment limit is not planned at all,** even if some of its losers would fit. The diff still says `mergeable`.
- The package was first named `history`, which collides with a type in the store's tests and with channel history.

## Measurements

Four reserved cores of a heavily loaded machine, three runs each.

| Benchmark | Result |
|---|---|
| Plan for 2,000 disjoint branches of 1.5 KB, one fork (graph, bases, merge and ids; no commit) | 25, 26, 29 ms |
| The same, with forks spread over 900 generations | 58, 62, 69 ms |
| Edit of 1.5 KB in batches of 100, paths up to 1,000 ids, in memory, history off | 62, 62, 70 µs; 53 allocations |
| The same with history | 88, 94, 102 µs; 90 allocations; 123 bytes of key and value before compression |

`go test ./internal/revhistory -run Unpruned -seeds 2000`: four replicas of real `revtree` states with `revs_limit` 3, and 120 steps per history.
Every history converged, and every edit stayed an ancestor of a live leaf.

| | Losers merged by content | By empty merge | Wrong | Decisions that kept a mergeable edit |
|---|---|---|---|---|
| All records | 47,255 | 42,239 | 0 | 0 |
| Lost and damaged records, stock resolutions, differing policies | 21,249 | 9,543 | 0 | 172,266 (each retry counts) |

The reference has its own base search but uses `Merger`, which another test compares with a merge of decoded values in 20,000 cases.
Each rule was removed in turn, and 200 histories run:

| Without | Failed histories |
|---|---|
| Second parents | 161 |
| Merging several bases | 112 |
| The limit on empty merges | 94 |
| The check of unmarked tombstones | 48 |
| The gap check on the winner's side; on the loser's | 8; 7 |
| The checksum of a reverse delta | 1 |
| Forks on the winner's side in the tombstone check; the checksum of the losers | 0; 0. Each now has a scenario test that fails without it |

The tests end with replicas that merge in a ring, in lockstep. That often reaches the limit of 8 empty merges, and leaves a visible conflict
between leaves without a differing edit until someone edits the winner. The 5 s wait has to make that rare in a fleet; measure it.

## Records in a fleet

- **Only first-hand records travel:** those of the writer, and of the first server that received a leaf. A hub also keeps what it observes from another server,
  because it may skip no fork that way. A record's key is its revision and the replaced one, so both kinds land on one key and `Absorb` keeps the best of each.
  A key per commit, as first built, would have stored every edit twice on a hub.
- **One log** orders the keys for uploads and for expiry, so neither scans all records. Positions follow the clock, so a restored hub needs no epochs to stay ahead of its peer's checkpoint.
  A tablet or depot keeps its own position, and a tablet deletes what is answered. Only hubs keep a receiver's checkpoint, since only they must be complete after a restore.
- **Records go whenever the sender is idle,** not after the catch-up as designed. A tablet's uplink is idle while it pulls, and the records then precede its conflicts.
- **The first message had up to 256 KiB.** With history forced on, the node's suite showed that it never crossed a connection of 32 KB. Messages now start at 8 KiB and grow fourfold.
- **A device's record counts only if the rebuilt content hashes to its id.** Its author is always the credential.
- **A crew's time with an order** is taken from the `channels` of each body, not from assignments. It needs no routing history, and a revision that names a crew was written for it.
  A diff therefore shows the SHA-256 of a base's attachment only to a reader of that base.
- **A deletion keeps the history,** so that it can be reverted. Below the disk's reserve no record is written, which fixed the six tests on disk space that failed with history forced on.
  Four still fail that way, none by a wrong content: one asserts that history is off, one that a cold edit omits the tombstones, one counts bytes after rewrites,
  and one bounds what damage to a part of the files loses. Records change that part; this was not examined further.
- **A dropped document keeps its records** until they expire. A depot may not have uploaded them, and a range deletion per drop is slow in Pebble.
- **The hash of the unmarked tombstones is cached** by sequence. An edit of a document with 716 tombstones took 1.26 ms with the cache alone, against 0.41 ms without history.
  Without sorting the unchanged leaves it takes 0.39 ms against 0.20 ms (the second pair without the fsync).

## Merging in a catch-up

The results could travel as unsolicited transfers. Those are whole bodies, an estimated 5-9% of a catch-up, and the next session would send them again. So the server
scans its feed again, and its acknowledgement names the sequence that the pull must reach.

The first version passed on loopback and failed on the cellular link: 3.6 connections per catch-up instead of 2, and a p99 of 5.7-6.4 s against 3.4-3.9 s. A crewmate's merge had superseded a
pushed leaf, and `HasSupersededLeaf` made the tablet sync again. Under `auto_merge` that flag now becomes the same wait for a sequence.

`bench storm`, scenario `checkpoint+uniform`, on a heavily loaded machine without reserved cores. The cellular rows have 60 tablets, and three seeds each.

| | Without a policy | `history` | `merge` |
|---|---|---|---|
| KB on loopback, one run | 223 | 227 | 216 |
| KB, cellular, 8 tablets a second | 239-244 | 242-247 | 253-257 |
| Its p99, s | 3.4-3.9 | 3.7-3.8 | 4.0-4.4 |
| Its hub CPU, ms | 61-67 | 70-71 | 88-98 |
| KB, cellular, 1 tablet a second | 250-251 | | 243 |
| Its p99 by seed, s | 4.5, 3.6, 4.3 | | 3.6, 4.1, 3.7 |
| Its hub CPU, ms | 94-100 | | 127-129 |

At 8 a second a crew's ten tablets arrive within 7.5 s, and the second scan also brings about 90 of their changes, which a tablet would otherwise get next time.
That misses the target of 5% more bytes in one seed (7.7%), and that of 1.15 times the p99 in the same (1.21). The target storm spreads a crew over 120 s.

2,000 branches merge in 230 ms with their commit. Merging costs a hub about 15 ms per catch-up, of which a third is reading the records.

The background attempts a document at most every 5 s, and again after any change, instead of remembering member conflicts: a winner that changes back should merge.

## Simulation

`-merge` cannot use the edit graph, because servers write revisions. Each edit adds a member with its number instead, so a body names its causal history, and each register must have
the value of its latest writes. That oracle shares nothing with `revhistory`. It found no wrong merge. It found three causes of missed merges:

- At `revs_limit` 1, a write recorded no parent.
- A server's record had the key of the writer's, and hid its longer path.
- Two depots that were each other's upstream acknowledged each other's records, and neither sent them to a hub.

Three failures were the workload's: a refused stock resolution still deletes the loser, a clock that moves by a year expires records, and an edit after a lost move goes to the quarantine.

With history forced on and resolutions unmarked, the other variants passed too: 600 default seeds, 24 on unreliable links and 12 on small disks.

## Not done

- The simulation has no shards, on-demand links, reverts or 0.4.0 tablets. Tests on real processes, in `internal/node` or in `internal/httpapi` cover each.
- A conversion to shards copies documents without their records.
- A repair that loses a log entry leaves its records without an expiry.
- A depot that logs in upstream with a password, not a token, merges as if it had every grant.
- The mobile API has no diff or history, and the console no revert.
