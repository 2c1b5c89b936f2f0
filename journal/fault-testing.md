# Fault testing on real processes

## Problem

The [simulation](simulation.md) covers neither HTTP, TLS, credentials, signals nor a real `fsync`. `test/faults` is a second check, written from the requirements and `docs/` by a model that had written none of the product. It shares only the revision hash, the HTTP client and the process launcher with the product, and nothing with the simulation.

## Promises

| Source | Promise | Checked here |
|---|---|---|
| Requirement 1 | An acknowledged write survives its node's crash; once replicated it is never lost | Yes |
| Requirement 2 | A leaf disappears only when extended; pruning keeps leaves and bodies | Yes |
| Requirement 3 | Replicas converge on leaves, winner and conflicts | Yes |
| Requirement 4 | A node reads its own writes, and refuses stale ones | Yes, and a current parent is not refused |
| Requirement 5 | Missing ancestors never stall or crash replication | Yes, as convergence at `revs_limit` 2 to 5; an unrequested exit fails the run |
| `guarantees.md` | No false conflict | Yes, except for a revision that was written twice |
| `guarantees.md` | Whatever a node has shown is durable; a successful sync is durable on both sides | Yes |
| `guarantees.md` | An empty or restored disk catches up before it answers | Yes; for an unmarked copy, only that it keeps its image and converges |
| `guarantees.md` | Only reassigned documents are dropped, after their upload; they return whole | Yes; the number of copies at a drop only through a later disk loss |
| `guarantees.md` | A leaf is never shown without its attachments | Yes, by SHA-256 on a tenth of the reads and on all final reads |
| `http-api.md` | A feed client never skips a change, even across a restore | Yes |
| `security.md` | Reads and writes stay within grants; a revocation survives an empty or restored disk | Yes |
| `operations.md` | A full disk refuses writes and recovers without a restart | On separate machines |
| `guarantees.md` | A reassignment that a server lost returns with its attestation | Yes |
| `http-api.md` | A one-shot `_replicate` is durable on return; a continuous one reconnects; `channels` filters and never drops | In `blackbox` |
| Docs | Stock peers, what a codebook reveals, subscription changes, corruption repair, token renewal, users, size limits | No: see `test/interop`, `test/simulation` and `test/security` |

## Design

| Choice | Reason |
|---|---|
| Record first, check afterwards | A failure can be traced, and a corrected checker can be run on every old record. The same two halves serve separate machines. |
| One process sends all requests | One monotonic clock orders them. A reply must cover only what ended before its request began. |
| Its own edit graph, numbered in preorder | Ancestry is two comparisons. The simulation's model walks parents for every pair of leaves, and reads here have up to 200 leaves. |
| The checker computes each attempted revision id | A write without a reply may appear later; a refused one must not. |
| Half of the documents are never reassigned | A possible drop excuses a missing leaf. On those documents nothing can. |
| One disk loss per round, then a sync of every node | Two losses may legitimately destroy a replicated edit, which would excuse too much. |

Known weakness: on a subscribed node, a reassignable document that is briefly missing is excused if any write could have moved it. Its final state and its survival are still checked.

## Findings

| | Found by | Finding | Outcome |
|---|---|---|---|
| 1 | Seed 3 on ce5f9e5 | An empty hub whose peer was down answered 401 to valid tokens. A depot already answered 503. | Fixed: 503 until `_auth` has caught up once. It kept answering 401 to a user's correct password until one rule covered every missing record. |
| 2 | Reading the code for 1 | Readiness was read after the credential, so a catch-up that ended in between could pass a revoked token. Never observed. | Fixed with 1. No test forces this race. |
| 3 | Seeds 15 and 18 on 1f0e221 | A tablet stayed on another crew's depot for minutes, receiving nothing and with edits refused, while all its own servers were up. The fallback was chosen from failures older than its last session, and lasted 3 to 6 minutes after any outage. | Fixed in d017776: a complete session clears the fallback, whose delay starts at 2 s and doubles. The regression test took 7 s, and failed its 2-minute timeout before. The cost is a few more reconnections in a real outage. |
| 4 | Seeds 11, 13, 14 and 16 on 1f0e221 | Former holders dropped a document whose tombstone named other channels, against "a deleted document stays in the channels that it had". | The guarantee was wrong: sending that tombstone would leak its body. 47f2a0b corrects it and makes the checker's rule exact; a second model reviewed that change. The same records then passed. |
| 5 | Listing the promises, then a directed test | If a hub loses its disk before its peer has a reassignment, the new holders are refused for ever. Nothing is lost. | At first documented as a limit, since the hubs cannot tell the move from a theft. Fixed later with [attestations](attestations.md). Random runs reached it too: three traced refusals followed the loss of a hub that had just reassigned the document. |
| 6 | Reading the code, then `TestContinuousReplicationReconnects` | A continuous `_replicate` with `create_target` retried on 404 for ever once its remote target came back empty. Crashes, reset and silent links and old disks passed, as push, pull and relay. | Fixed in both protocols: a 404 resolves the endpoints again. |
| 7 | Crash images with I/O errors, then simulation seed 4008058 on 5ba2405 | An intact codebook file was taken for a durable one: on a retry, and when compaction restored its key. A power loss then dropped this second copy. No document was affected. | Fixed in 6480950 and e6f3d57. The first fix made each compaction rewrite every file, 3.1 s for 4,000 codebooks; 5ba2405 ended that. |
| 8 | `blackbox` seed 911 on e6f3d57 | Past 4 MiB, `open_revs` and `_bulk_get` continued from a newer state of the document. They omitted each leaf that had been extended meanwhile, and its descendant, with status 200. The stored state was right. | Fixed in 3498e38: one view renders up to 16 MiB, and a larger response aborts if an unsent leaf is superseded. A directed read of 30 MB had 1,999 of 2,000 leaves before, and aborts now. The wide document of `blackbox` is below 16 MiB, so `TestLargeResponseNeverOmitsAnExtendedLeaf` guards the abort. |

The test itself was wrong three more times. These corrections had not been reviewed by a second model when this was written.

| Error | Correction |
|---|---|
| With the race detector, it reported a document whose attachment was in transit as refused | fdaf287: only a refusal for lack of a grant counts; the rest must arrive unaided |
| Its 10 s request timeout also applied to syncs, which took up to 9.7 s with the race detector | cdfceb6: a sync has the 3-minute recovery timeout |
| A depot's client moved a forwarded foreign document into the depot's channels, which the hubs rightly refused. An unrelated disk loss excused it | 26ead60: the load stays within the grant. |

A wrong guess: long runs were expected to find the most. Five runs of 130 s found only finding 1. Findings 3 and 4 came from runs of 45 s at half the load, because they depend on how a run ends and on documents with a short history.

## Runs

On one shared 32-core machine, often overloaded. Times are the minimum under load. "Faults" counts injector events, backups and repairs included.

| Commit | Seeds | Operations | Acknowledged writes | Faults | Disk losses | Result |
|---|---|---|---|---|---|---|
| ce5f9e5 | 2 to 6, 130 s | 967,075 | 149,346 | 507 | 36 | Finding 1 |
| 1f0e221 | 11 to 17, 45 s | 849,519 | 72,379 | 404 | 29 | Findings 3 and 4. Seed 18 was stopped during the same stall |
| d017776 | 3 for 130 s; 11, 13, 15, 18 and 21 to 24, 45 s | 667,534 | 86,090 | 464 | 30 | No violation |
| 0d80fd7 | 31 to 33, 60 s | 313,899 | 46,138 | 183 | 13 | No violation |
| fdaf287 | 41 to 43, 170 s | 664,893 | 100,909 | 418 | 30 | No violation |
| cdfceb6 | 51 to 53, 170 s | 777,613 | 121,716 | 487 | 32 | No violation; two refusals after disk losses, not traced |
| 26ead60 | 1 and 61, 25 s | 110,630 | 14,776 | 60 | 4 | No violation |
| fa98201 | 51 to 53, 170 s | 1,111,847 | 189,860 | 543 | 37 | No violation and no refusal |
| 121af7f to 6480950 | 70 to 83, 60 s | 2,634,719 | 385,542 | 1,090 | 64 | No violation, with compressed bodies |
| 5ba2405 | 901 to 904, 170 s | 1,544,650 | 242,416 | 682 | 42 | No violation and no refusal |
| e6f3d57 | 911 to 914, 170 s | 1,525,923 | 241,797 | 670 | 47 | No violation and no refusal |
| 3498e38 | 921 and 922, 170 s | 592,389 | 84,927 | 279 | 19 | No violation and no refusal |

The product code is the same from 0d80fd7 to 26ead60. Every disk loss may destroy edits that only that disk had shown: 169 to 532 per run in the first row.

### Separate machines

Ten processes on seven 2-core virtual machines in two sites, with an 80 ms round trip and 1% loss each way between the sites. The load ran on another machine. A power loss discards unsynced writes.

| Build | Faults | Operations | Acknowledged writes | Result |
|---|---|---|---|---|
| 2e17dbc with the fix of finding 3, 300 s | 14 power losses, seven of them at once; two-way and one-way partitions; disks limited to 40 and 100 operations/s; three full disks for 30 s, one with a power loss; a pause; a hub destroyed and replaced | 564,695 | 98,465 | No violation. 4,293 writes got 507, and none of them appeared. The final reads ended 10.3 s after the load |
| 0d80fd7, 100 s | 24 power losses | 195,644 | 32,964 | No violation |
| 0d80fd7 without the `fsync` of the write-ahead log, beside it | The same 24 | | | **Caught**: 437 violations, among them `lost edit` and `stale write accepted` |

A build that skipped the `fsync` of tables too did not reach the checker: after a power loss its nodes refused to open their truncated tables.

### Review of the test's own corrections

A second model read fdaf287, cdfceb6 and 26ead60 and accepted them. It named two gaps: `isForwarded` looked at live leaves only, so the load skipped some legal moves, and any earlier disk loss excused a refusal. b5eb3f5 closes both. The load reads the channel history, no administrator uploads a refused document, and any refusal that lasts 10 s is a violation. The records of the two untraced refusals were not kept, so they stay untraced; the same seeds now pass the strict check.

## The check after stored compression

A model that had written neither the product nor these tests repeated the check after stored compression, attestations and the sync optimizations.

**Review of the tests.** No change to `test/faults` or `test/simulation` since 219ee94 loosens a rule, limit or seed. One case is no longer run on real processes: the administrator's upload of a refused document.

**Coverage of the new paths.** An instrumented run of 40 s counted 21,896 compressed transfers, at least 975 in each direction between hubs, depots and tablets; 20 adopted codebooks; 230 compressed states that became wide; and 47 applied attestations. Long runs cover compression less: after 170 s a hub stores only 18 to 30 of the 240 edited documents compressed, against 140 after 40 s. Large pages of offers are rare: 2 uses of the offer index here, and 9 in a `blackbox` run, which had 107,537 compressed transfers.

**The zero-filled log and `ReleaseMemory`.** A temporary test took 14,228 crash images at random disk operations, also during recovery, with 0 to 100% of the unsynced blocks, injected I/O errors, and `ReleaseMemory` racing writes and `Close`. Every image opened with every acknowledged write. It led to finding 7.

### The black-box check

`test/faults` syncs only over links, and its bodies are small. `test/faults/blackbox` uses `POST /_replicate` and 2 KB bodies, which finding 8 needed. Its model identifies an edit by a number in its body, so it does not share even the revision hash. It keeps no record: a violation is reported as it happens, between the logged faults.

| Deliberate defect | Reported as |
|---|---|
| A client withholds any state of a lower generation | `lost edit` |
| A commit leaves the document cache as it was | `lost edit`, `stale write accepted` |
| The merge ignores summaries and fingerprints | `false conflict` |
| A replication returns before its fsync | `lost edit`, but only on an idle fleet. A first version killed the target under load and missed it |

| Commit | Seeds | Leaf sets checked | Acknowledged writes | Faults | Disk losses | Result |
|---|---|---|---|---|---|---|
| 5ba2405 | 901 and 902, 170 s | 4,674,621 | 246,269 | 283 | 38 | No violation |
| e6f3d57 | 911 and 912, 170 s | 5,288,981 | 303,052 | 342 | 52 | Finding 8, in one read |
| 3498e38 | 911 and 921, 170 s | 4,409,723 | 244,257 | 297 | 48 | No violation |

### The simulation

| Commit | Seeds | Result |
|---|---|---|
| 5ba2405 | 20,000 from 4000001 | Finding 7, in one seed |
| e6f3d57 | The same, and 20,000 from 5000001 | No failure |
| 3498e38 | 20,000 from 6000001 | No failure |

## The check after concurrent merges

A model that had written none of the changes since 3498e38 read them and repeated the check. All three fault tests passed on a91993a, which had the following bugs. Reading the code found each one, and each has a regression test that fails on the code before its fix.

| | Finding | Evidence | Fixed in |
|---|---|---|---|
| 9 | A server acknowledged a one-shot push of several pages before its fsync. A checkpoint that was saved while a frame was merging made the next one lazy. | A power loss as the push returned lost documents in 42 of 500 runs, and in 169 with delayed merges; in 0 of 500 with the fix and the same delays. | 835c713 |
| 10 | A departure was skipped because the document still read as dropped, while the merge that returned it was running. The tablet kept a stale copy. | With delayed merges, 186 of 200 directed runs; 0 of 200 with the fix. | 835c713 |
| 11 | The result of an earlier frame cleared a later failure of the same document, which was then not retried. | `TestEarlierMergeDoesNotClearALaterFailure` | 835c713 |
| 12 | The reader released the memory budget of a large frame before its merge. | `TestReaderWaitsForRunningMerges` | 835c713 |
| 13 | A hub that had pulled `_auth` but not completed its push began a recovery when a third hub with more records connected, and answered 503 until it reconnected. | `TestHubThatHasPulledCredentialsDoesNotRecoverAgain` | 68b29eb |
| 14 | A push over CouchDB's protocol took a document that its credential cannot read for a rollback, and failed at that page in every session. | `TestPushPassesARevisionThatTheTargetNeverLists`. The revision is now reported as a failure although it is stored: the client cannot tell. | 244ab7d |
| 15 | The repair of a damaged table assumed that the store takes no Pebble snapshots. It restored keys that a range deletion had removed during a long response, such as a deleted database. | `TestRepairDoesNotRestoreKeysDeletedUnderASnapshot` | a3dda4c |

Finding 9 needs a session that only pushes, and a power loss. `blackbox` only kills processes, and the simulation requires nothing of an ad hoc session. `TestPushOfSeveralPagesSurvivesAPowerLoss` closes that gap: it failed in 10 of 10 runs on a91993a.

**New promises.** Stock checkpoints are invalid after a known loss; a replication resumes after any rollback of a CouchDB database; a catch-up never accepts a revoked token; a large response shows one version; `latest=true` resolves a pruned revision; a connection waits at most 1.5 s for each set-up slot. The runs below check only the third and fourth. The others were read, and have directed tests.

**Review of the tests.** `test/faults` and `test/simulation` are unchanged since 3498e38. The changed restore and large-response tests are as strict or stricter. Two client tests now wait for a deletion, but only on CouchDB. `TestServerEndpoints` compares `uuid` with the product's own function; `TestKnownDataLossInvalidatesCheckpoints` checks its behaviour. The new concurrency and recovery tests passed five times with the race detector on saturated processors.

**Coverage of concurrent merges.** With a checkpoint that ignores unfinished merges, `test/faults` and `blackbox` each reported `lost edit` in a run of 100 s, and 11 of 1,127 simulation seeds failed.

| Test | Commit | Seeds | Operations or leaf sets | Acknowledged writes | Faults | Disk losses | Result |
|---|---|---|---|---|---|---|---|
| `test/faults`, 170 s | a91993a | 1001 | 453,536 | 77,545 | 194 | 13 | No violation |
| | 9e6219d | 1011 to 1014 | 1,928,375 | 331,077 | 849 | 56 | No violation |
| | a3dda4c | 1031 to 1033 | 1,500,564 | 258,621 | 622 | 47 | No violation |
| `blackbox`, 170 s | a91993a | 1001 | 3,324,580 | 159,280 | 163 | 25 | No violation |
| | 9e6219d | 1011 and 1012 | 7,107,259 | 358,356 | 342 | 46 | No violation |
| | a3dda4c | 1031 and 1032 | 6,701,136 | 391,034 | 331 | 51 | No violation |
| Simulation | a91993a | 5,000 from 7000001 | 1,227,415 | 138,890 | | | No failure |
| | 9e6219d | 30,000 from 8000001 | 7,468,019 | 850,194 | | | No failure |
| | a3dda4c | 20,000 from 9000001 | 4,838,408 | 565,697 | | | No failure |

**Delayed merges.** A temporary build slept for up to 0.5 s before each background merge. 10,000 simulation seeds from 7100001 passed both before and after the fixes, so they do not reach finding 10. With the fixes, seed 1021 had no violation in either process test, but `test/faults` failed its coverage condition: hub-1 stored no edited document compressed. The delays had made 230 of the 240 wide, and a wide document is never compressed. Ordinary runs of 170 s are close to that too, with as few as 7 compressed.

**Slow seeds.** At least 10 of the 30,000 seeds take over 25 s, and pass. The three that were traced were in Pebble, which searches a damaged block of 600 KB for the flipped bit to word its error.

Not covered: a real power loss, separate machines, a full set-up queue on real processes, and stock replicators under process faults.

## The check after resumable sync and damage repair

A model that had written none of the changes since d3e9d77 repeated the check.

**New promises.** Sync advances on links that never stop resetting. `pending_edits`, `caught_up` and a successful sync never claim too much. Unused attachments are freed without a request. Damage raises an alarm, and what it cost is fetched again. A full disk refuses writes and loses none. A server applies revocations or refuses credentials. Nodes of d3e9d77 sync in every role.

**Method.** `test/faults` and `blackbox` cover few of these, and found nothing. A temporary extension of `test/faults` kept its load and checker, and added:

- Links that reset after 0.1 to 1.5 s, to the end of the run.
- Half of the nodes on d3e9d77, with upgrades during the faults.
- A tmpfs per node, filled to between 0 and 19 MiB of free space.
- Flipped bits, overwritten sectors, truncation and removal of files after `kill -9`. If the node reported no loss, the checker allowed none. Otherwise the node still had to cover what it and all its servers had held.
- A unique document per probe, which had to be on a server once status or a sync claimed so. With `pending_edits` forced to 0, a run of 5 s reported 50 violations.
- A revocation in each round of faults, and continuous requests with the revoked tokens.
- At the end, a count of attachment files against references, and `coppice check` on every node.

A second temporary test used one hub and one tablet on a link of 2 Mbit/s that reset after 0.4 to 0.9 s, and killed one of them every 4.5 s. Each side had 1,500 documents, a body of 530 KB and an attachment of 700 KB, and replaced a large body and an attachment every second for 30 s. All five runs caught up in 38 to 45 s. The test then damaged one file at a time and read every document back.

| | Finding | Evidence | Fixed in |
|---|---|---|---|
| 16 | A read with `attachments=true` opened the file without reporting its loss, so nothing fetched it again. | 500 for 100 s beside a connected hub that had it | c0eeb5a |
| 17 | A write whose commit met `ENOSPC` got 507, which means refused, but was stored and replicated. | `unknown leaf`, seed 1422 | 88885f9 |
| 18 | A hub exited if loading `_auth` was the first read of a damaged block. | Seed 1421 | 1280947 |
| 19 | A hub with no other hub does not ask its clients for a lost attachment. | 500 for 100 s beside a connected tablet that had it | Open. The request must not reveal ids outside the client's grants |

| Test | Commit | Seeds | Acknowledged writes | Faults | Disk losses | Result |
|---|---|---|---|---|---|---|
| `test/faults` | 8c47940 | 1201 | 67,164 | 197 | 14 | No violation |
| | 1280947 | 1211 | 49,933 | 158 | 10 | No violation |
| | 17826e5 | 1221 | 42,120 | 133 | 8 | No violation |
| `blackbox` | 8c47940 | 1301 | 130,208 | 110 | 12 | No violation |
| | 1280947 | 1311 | 115,894 | 126 | 25 | No violation |
| | 17826e5 | 1321 | 103,454 | 100 | 15 | No violation |
| Extension | 6a7b64a | 1401 to 1404 | 32,755 | 400 | 21 | No violation |
| | c862c93 | 1411 to 1414 | 69,785 | 715 | 35 | No violation |
| | d9b1826 | 1422; 1421 is not counted | 17,968 | 220 | 3 | Findings 17 and 18 |
| | 1280947 | 1421, 1422, 1432 to 1434, 1441, 1442 | 118,166 | 1,419 | 48 | No violation |
| | 17826e5 | 1451, 1453 | 22,625 | 267 | 11 | No violation |

The extension counts damage that lost data as a disk loss.

**Failures that were not violations.**

- Seed 1403: the load sent `discard_attachments` to d3e9d77, which answers 400.
- Seeds 1413 and 1414: `alarms` rises when a compaction meets a damaged block. Seed 1434: a read of such a block got the documented 500.
- Seed 1451: the leaves were final 2 s after the load, but the ten nodes were not all `caught_up` in two consecutive passes within 60 s. Each reset clears the flag: in an idle fleet on these links a node has it 76 to 89% of the time, and all ten 19%. That explains the timeout, but the run did not record each node's flag.

Nodes had up to 17 unreferenced attachment files 8 s after convergence, which leases permit. A run that waited 12 minutes had none.

**Review of the tests.** No check in `test/faults` is weaker than at d3e9d77, and `history` is unchanged. `FuzzReadMessage` failed within a second of fuzzing, because it re-encoded a raw `Segment` and did not accept `ErrIncompatible`; `make fuzz` now runs it. Finding 17 changed two tests, which expected `ErrDiskFull` from the interrupted write.

Not covered: a real power loss or `fsync` (the data was on tmpfs), read errors, separate machines, wrong clocks, refused edits and discards, defective devices, stock replicators, and the bounds of 32 KB and 16 KB on progress.

## The check after deltas and the assignment register

A model that had written none of the product repeated the check.

**New promises.** A delta rebuilds the exact body or falls back. A tablet that returns to any upstream misses nothing, whatever its hint.
A reassignment holds against offline edits, and a former holder sees no later revision. Nodes of 0.2.0 sync in every role.

**The checker was wrong after the register.** It routed a conflict by all live leaves, and reported 229 violations on a correct run.
With concurrent reassignments the right channels depend on the order of events, which a client cannot see. So 2d8d8f0 checks two things:

| Documents | Rule |
|---|---|
| All | The first hub's current channels must be those of its only leaf, or of revisions in its history. Every node must hold the document exactly if it subscribes to one |
| Those that a server reassigns once | The move holds, and no former holder or its credential is ever shown it or a descendant |

On a reassignable document the checker now excuses a drop after any concurrent move, and a device's read of a conflict that was ever in its
grant. Both are weaker than before, because the product's promise changed. The second rule is stronger: a build that routes by all leaves had 45 violations.
8b0ac8c corrects one more false report, for a tablet that moved an order back after it had lost the right to read it.

**The load did not take the new path.** Each edit replaced a whole body of 300 bytes. Now 600 orders of 2 KB get small edits, and between rounds of faults
all tablets go offline for 2.5 s and return to a random upstream, with a reset or `kill -9` during the catch-up. An instrumented run of seed 2011 counted
80,105 deltas, 5,248 that failed, 18,039 references, 173 resends, 328 pages without paths, 28 verified hints and 52 wrong ones. So under continuing edits
and faults most hints fail, which costs only bytes. A build that accepts every hint passed one run, because later edits repair what it skips. The
simulation caught that build in 12 of 396 seeds.

Loopback connects too fast for QUIC to start. A temporary build delayed each TCP dial by 20 to 220 ms and forwarded UDP through the faulty links:
264 connections began on QUIC, and 250 moved to TCP.

| Commit | Seed | Fleet | Acknowledged writes | Faults | Disk losses | Result |
|---|---|---|---|---|---|---|
| 2d8d8f0 | 2001 | | 80,348 | 227 | 9 | No violation |
| | 2002 | Three tablets of 0.2.0 | 48,661 | 163 | 3 | No violation |
| | 2003 | A hub, a depot and two tablets of 0.2.0 | 45,959 | 131 | 7 | No violation |
| bd66283 | 2011, 2012 | | 108,391 | 335 | 10 | No violation |
| 7413cf5 | 2021 | QUIC | 32,884 | 102 | 4 | Only the checker's error of 8b0ac8c |
| 115a116 | 2033 | Race detector | 8,323 | 29 | 1 | No violation |
| ca86e41 | 2041 | | 104,710 | 282 | 12 | No violation |
| 7684759 | 2051 | | 95,903 | 257 | 11 | No violation |
| | 2052 | A hub, a depot and two tablets of 0.2.0 | 54,819 | 145 | 3 | No violation |
| | 2053 | Three tablets of 0.2.0 | 62,021 | 159 | 7 | **A leak of one document**; see below |

`blackbox` passed on bd66283 (seed 2101, 84,938 writes) and 7684759 (seed 2151, 60,699 writes).
The simulation ran 40,500 default, 486 `-small-disks`, 840 `-unreliable` and 4,050 `-authentication` seeds, spread over the commits from 3a765a6 to ca1e954.
Eleven failed. They, seeds of other runs and a flaky test found these:

| | Finding | Evidence | Fixed in |
|---|---|---|---|
| 20 | A flipped bit in a log's only record raised a loss alarm, because the log's format was detected from intact records alone | Seed 12010824 | d072754 |
| 21 | The collector was woken before the commit that it had to read, so the files of a replaced corrupt document stayed | 3% of the runs of `TestBlobsOfCorruptDocumentStayUntilItIsReplaced`; 0 of 1,600 afterwards | 2f3adce |
| 22 | Hubs that are each other's upstreams staged one document under one key in two sessions. Each spoiled the other's snapshot 16 times, and the empty hub then served without it | Seed 12170721 | 780146a |
| 23 | A depot reported a relayed refusal for ever, although a hub had acknowledged everything | Seed 25011175 | d8a9311 |
| 24 | After a torn write, a partial attachment resumed at the same offset for ever if no connection carried as much as the torn tail. 0.2.0 has this too | `-unreliable` seed 12030026: about one run in five; 0 of 30 afterwards | d19a8a2 |
| 25 | A document waited 10 minutes for space that had returned just before it was set aside | Seed 26017092 | cc76629 |
| 26 | A continuous session claimed an empty database while a one-shot session filled it, so the server omitted a removal and the client kept the document | Seed 12730980 | 9309913, on the server. ca86e41 made the sessions take turns instead, and was removed because the other fix never waits |

Seed 12030026 does not replay exactly, probably because the collector runs at the memory limit and empties `sync.Pool`s. Three directed fleet tests
failed to reproduce 22; its test checks only the keys, and the seed passed with the fix. Finding 25 has only its seed. Seeds 12010020, 12451144 and 12531182
showed a later body to a former holder; see [residency](residency.md).

**Open.**

- Process seed 2053: a tablet of 0.2.0, which does not maintain the register, moved an order from crew 1 to crew 3 while a stale edit was reaching the hubs.
  After the merge crew 1 held it again, with the moved body, for at least 2 s. Fixed since; see [residency](residency.md#moves-by-tablets).
- `-unreliable` seed 12790024: peer hubs whose connections all break silently need 50 s to notice each break, so 1.8 MB did not arrive within an hour.
  Fixed since; see [simulation](simulation.md#wrong-status-at-21fb2f5).
- Seeds 12370459, 12970164 and 13010204: the only hub reassigns a document, a tablet drops it, and the hub is restored. If the tablet then follows a depot that never saw the move,
  it lacks the document until its next change, and is `caught_up`. Fixed since; see [residency](residency.md#a-removal-that-a-restore-undoes).
- Seed 26006551: after the only hub loses its disk, a tablet that retains a hidden edit does not hear that the hub refuses its depot's copy. Asking about every
  retained document in each session would fix that, at a cost to every catch-up. Nothing is lost, and the depot reports the refusal.
- A recovering node serves once every other document has arrived, even if one has used up its attempts, as in 22.

**Review of the tests.** The changes of existing fault tests since 0.2.0 are as strict or stricter, with these exceptions. 0679662 gives a tablet a hub to reach, since a depot now
refuses its tombstone. 4d0bebd let a byte limit grow with the number of resets; 8cbba15 made it absolute, and without hints it fails by a factor of 12.
0517ad2 and a5513c5 narrow the new check of reassignments to what attestations can restore. d38e912 excuses a body that reaches the crew to which a hub
has routed a tombstone of the same id.
