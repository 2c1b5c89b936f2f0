# The fleet simulation

## Problem

The promises concern interleavings: a power loss between two writes, a removal that overtakes a transfer, a
depot that changes its channels while a tablet is connected. Real processes reach a few of these per second
and cannot repeat one. The simulation (`test/simulation`) runs the production `node`, `replicate`, `store`,
`blob` and `revtree` packages, and Pebble, from a seed. It was written without changing any of them.

## Design

| Part | Choice |
|---|---|
| Clock | `testing/synctest` |
| Network | `simnet`: byte streams with latency, bandwidth and a send window, so frames are cut anywhere and both ends can block in `Write` |
| Disk | `simdisk`: Pebble's crashable memory file system behind `errorfs` |
| Reference | `model`, on `test/editgraph`: the unpruned graph of every attempted edit. It imports no product code and knows nothing of dots |
| Variation | Each seed switches each of 40 actions on or off and draws its weight, then the topology, latencies, page sizes and budgets. Half of the seeds make three or five random actions dominant |

**A crash** marks the process dead, cuts its network and takes the disk image, in that order, from inside the
file system call that triggered it. The old node then closes on the old disk, and nothing that it returns
counts. `kill -9` keeps unsynced bytes readable *and* unsynced: Pebble's `CrashClone` alone would mark them
synced, and hide a node that recovers data, shows it and then loses power.

**One invariant carries most of the weight.** Each disk has a frontier of what it has shown, and every later
read must cover it. Acknowledgements, reads, `_revs_diff` answers and a successful `Sync` all add to the frontier
without reading anything back, so a crash can be the first reader. Replacing the disk replaces the frontier, which
is exactly when an edit may be lost. A revision may leave the frontier only as a drop, which has its own check.

**Observers change the run.** A read waits for the fsync that a bug may have skipped. So half of the seeds check a
node after every change, and half only when a client happens to read.

**The two exceptions to "no false conflict"** are tracked per revision, not per run: a seed with stock peers still
checks every other pair of leaves exactly.

## Determinism

`synctest` fixes time and nothing else. It has a second problem: a goroutine that waits for a `sync.Mutex` does
not count as idle, so an fsync that sleeps under a lock stops the clock for good. Pebble does that when it
rotates its log.

| Option | Verdict |
|---|---|
| Rewrite the product as state machines over an event loop | Not built. Exact, but it excludes Pebble and the goroutine code, where the races are |
| Unmodified runtime, with an fsync that yields instead of sleeping | Kept for `go test`: real parallelism and the race detector. No replay, and an fsync takes no simulated time |
| Patch the runtime at build time with `go build -overlay` | Chosen for `cmd/simulate` |

The overlay (`cmd/simulate/overlay.go`) gives simulated goroutines their own run queue, served in seeded random
order; seeds `select`, timers, maps and `math/rand`; turns off preemption by real time and the collector; lets
the clock advance past mutex waits; and preempts product code at a seeded share of its lock acquisitions,
sometimes for milliseconds. Each patch must match exactly once, so a new Go version fails with a clear message.
Go refuses overlays inside the module cache, so it needs an installed toolchain, not a downloaded one.

Measured with `-repeat`, which runs each seed in a batch and again alone, and compares hashes of the whole trace:

| Runtime | Seeds with an identical trace |
|---|---|
| Unmodified | 2 of 200 |
| Scheduler patches only | 33 of 500 |
| With the `context` patch and the `crypto/rand` warm-up | 499 of 500; later 1,997 of 2,000 |

The first wrong guess was that the scheduler patches were enough. `context` cancels children in the order of a map
keyed by pointers, which depends on addresses once it has more than eight entries; and the first call of
`crypto/rand` in a process starts a timer, which shifted the first seed of each batch. Of the remaining seeds that
were examined, one depended on the seeds before it in its process, and one logged a table checksum that differed
from run to run. Neither cause was traced further. Adding a `fmt.Printf` to the product does not change a run;
adding a lock or a `select` does.

Later only 134 of 150 seeds repeated. Logging every draw and every scheduling decision showed one extra draw, for a timer. A `select` adds its timers to the heap in the order
of their channels' addresses, and each addition may remove a stopped timer that the next would have reused. The guess that a map of watchers was the cause was wrong.

| Change, each added to the one before | Seeds with an identical trace |
|---|---|
| Watchers in a list (not kept) | 133 of 150 |
| Instead, seeded `crypto/rand` for every variant | 134 of 150 |
| A timer draws its order when it is set | 142 and 144 of 150 |
| No draw when one goroutine is runnable, as the bubble's root is for a stopped timer (e88d535) | 500 of 500 |

## Cost

A seed takes 78 ms of processor time on average. Seeds 1 to 100,000 at eedf5d4, with wide documents, fingerprints and
every fix below, took 10 min 39 s on 14 shared cores:

| Quantity | Total |
|---|---|
| Acknowledged writes | 2,840,354 |
| Reads checked against the model | 24,928,421 |
| Complete one-shot syncs | 450,225 |
| Recoveries checked | 13,849 |
| Simulated time to converge: median, p99, maximum | 3 s, 1 min 45 s, 7 min 15 s |
| Failed seeds | 2 |

Seed 79012 was an error in the fingerprint check (see below), and passes with the corrected check. Seed 80310 exceeded
its 100 s of real time. It had flipped a bit in a block that held a 600 KB body, and on each checksum mismatch Pebble
searches for the flipped bit by computing the block's checksum up to 327,680 times. That cost is real and **not
fixed**: each read of such a block takes seconds, in proportion to its size, until the table is repaired. Seeds with large
bodies then stopped flipping bits, until the review below undid that.

The longest convergence times were not traced. They fit the five minutes for which a node stays with an upstream
that holds only some of its channels.

The first runs took 398 ms a seed, because a frame size of 1 byte also moved attachments one byte at a time.
The profile is now flat. A tenth of it is opening Pebble.

## Bugs found

Each is fixed. A seed replays only on the commit where it was found, so the table gives the sequence instead.

| # | Check that failed | Cause | Fix |
|---|---|---|---|
| 1 | `lost edit` | A depot narrowed its subscription while a tablet was connected. Its removals went out under the old `Hello`, and the tablet dropped documents of its own channel. After widening, the depot vouched for channels that it had not backfilled | A server vouches only for backfilled channels, and ends its sessions when they change |
| 2 | The store did not open | Pebble syncs the directory only after it has created both a manifest and the marker that names it. A power loss kept the marker alone | The store syncs the directory before it creates a marker |
| 3 | `no convergence` | One hub announced a removal, a stale hub's older state cleared the recheck marker, and the first hub's checkpoint had moved on. The document stayed for good | The marker holds the announced summary, and only a state that covers it clears it |
| 4 | `no convergence` | A node without the read grant proves what it holds by its summary, which the basis of a wide document lacked | A recheck sends the full basis |
| 5 | A client was never answered | `Compact` paused as long as its last step had taken: three weeks, after a clock jump | The pause is capped |
| 6 | `no convergence` | A node dropped a document, then subscribed to everything. Echo suppression, or an older checkpoint, kept the document from returning | Widening marks every stub for recheck |
| 7 | `no convergence` | A tablet changed crews and lost a grant. Its depot refused the old documents as new ones, and the tablet never tried the hub | Refusals by a partial server cause failover |
| 8 | `served before catching up` | An empty tablet took an empty depot without its channel as proof that it was new | Such a contact does not count |
| 9 | `no convergence` | After a failed fsync, a peer's acknowledgement reached a hub before its link had restarted, so it confirmed no removal until its next write | Starting a link ends the incoming sessions |
| 10 | `no convergence` | A guard proposed with the report of bug 1 ignored a removal whose summary equalled the local one. Equal summaries do not imply equal leaves: a path can remove a stock peer's false leaf | The guard was removed |
| 11 | `no convergence` | Repairing a damaged table deleted the checkpoints by prefix, and the link with them | Link settings survive a repair |
| 12 | Panic | Repair met a wide document whose leaves were all in the damaged block | A wide record holds its digest, and a state with a lost part is discarded |
| 13 | Status not caught up | A failed one-shot sync overwrote the status of the healthy continuous session | They no longer share it |
| 14 | `lost edit` after a complete `Sync` | Repair lost a database's name. The renamed database's stored link replaced the link of the new database with that name | A link for another name is not started |
| 15 | `unsafe drop` | `SetLink` stopped the old link, then failed on a full disk. A depot without a link took itself for the single hub, and confirmed removals | A database is never left without its link |

Bugs 1 and 2 appeared in the first 2,000 seeds. Bug 15 appeared once in 50,000. None was in the merge rule
itself: most concern subscriptions, dropping or the link's life cycle, and no seed ever showed a false conflict
between Coppice nodes.

Four failures were the simulation's own errors. It did not create the `_auth` database as a server does. It
expected a fingerprint to stop a superseded revision that merely replaces another false leaf, which the merge
deliberately admits without a lookup; and the exception for that case was wrong twice, first at the read that saw the
replacement and then at the read after it. The corrected check still catches the planted fingerprint bug, in
7 of 1,000 seeds.

## Planted bugs

Each bug was put into a scratch copy of commit cd013c0, alone, and seeds 1 to 1,000 were run. The unmodified
commit passes them all. At 80 ms a seed, the slowest of the first six is caught within 4 processor seconds.

| Planted bug | Change | First seed | Failed seeds | Most common failure |
|---|---|---|---|---|
| No fsync | `pebble.NoSync` in the group commit | 3 | 321 | `feed moved backwards`, `lost edit` |
| Writer id reloaded from disk | Stored at the first open, read at later ones | 7 | 83 | The product's own alarm (67); `false conflict`, `lost edit` or `unsafe drop` came first in 16 |
| Summary merged without one leaf | `MergeTransfer` omits the last new leaf of 1 multi-leaf transfer in 20 | 1 | 212 | `lost edit` |
| Feed ahead of the durable watermark | `Scan` does not wait for its horizon | 44 | 20 | `feed moved backwards` |
| Checkpoint stored before its data | Saved when the offers arrive | 1 | 47 | `no convergence`, `lost edit` |
| Echo skipped after a local edit | Origin set without comparing digests | 1 | 350 | `lost edit`, `no convergence` |
| Drop without a second copy | Every removal is confirmed | 61 | 37 | `unsafe drop` |
| Writer id kept after a drop | No `replaceWriter` | 13 | 118 | Alarm, `lost edit` |
| Attachment not fsynced | No `Sync` on the blob file | 18 | 47 | `visible without attachment` |
| Checkpoint trusted after a rollback | `isInLog` returns true | 45 | 13 | `no convergence`, `served before catching up` |
| Old or empty node serves at once | The recovering state is never entered | 1 | 113 | `served before catching up` |
| No fingerprint lookup | `wasPruned` returns false | 228 | 15 | `false conflict` |
| 409 before the conflicting edit is durable | No wait for the state that a write saw | **none** | **0** | |

The last one was missed: a refusal was checked against the next read only, and that read waited for the fsync. A
refusal now obliges the disk for good, and a stalled fsync starts concurrent edits. With that (a28eb14) the bug fails
12 seeds, the first being 202.

## One edit graph for all checkers

Ancestry, frontiers or the winner order were written five times: in `model`, the tests of `revtree`, `test/faults/history`, `test/faults/blackbox` and the
benchmark's workload. Two of the fault tests compared all hashes as text, which is right only for the ids that they happened to write.
Four of the five now use `test/editgraph`, which imports no product code. Each keeps its own vertex type and its own rules, because what a checker may excuse
depends on what it can observe.

| Option | Verdict |
|---|---|
| One vertex type and one `CheckLeaves` | Not built. The simulation knows each attempt before it happens, the history checker only afterwards, and the ad hoc test learns an id from a reply. The union of their exceptions would weaken each |
| The simulation's frontier, which tests every pair | Not used: quadratic, and one test has 2,200 branches |
| The history checker's, a binary search in preorder | Not used: the numbering needs the finished graph |
| **Mark the ancestors of a set, down to its lowest generation** | Linear, and works while the graph grows. A property test compares it with plain sets of ancestors |

The workload's check stays apart. It builds no graph: it computes each expected leaf from the seed, which is what lets it verify 12 million documents.
The checkers lost about 120 lines and the package has 174, so the gain is one definition, not less code.

The first six bugs were planted again, each alone, in commit b065102, which passes seeds 1 to 1,000. The checkpoint now moves in two places, so that bug has two forms.
"Before" is the same product code with the earlier `model`.

| Planted bug | Seeds | First failed | Failed, before | Failed, now | Most common failure |
|---|---|---|---|---|---|
| No fsync | 300 | 1 | 99 | 99 | `feed moved backwards` |
| Writer id from disk: that of the first epoch | 1,000 | 33 | 38 | 38 | The product's alarm (35), `unsafe drop` |
| Version vector merged without one leaf | 300 | 1 | 112 | 113 | Alarm, `lost edit` |
| Feed ahead of the durable watermark | 1,000 | 30 | 18 | 17 | `feed moved backwards` |
| Checkpoint stored when offers arrive | 1,000 | 42 | 10 | 10 | `no convergence` |
| Checkpoint stored when a pushed segment arrives | 1,000 | 137 | 14 | 14 | `no convergence`, `lost edit` |
| Echo skipped after a local edit | 300 | 1 | 92 | 91 | `no convergence`, `lost edit` |

Three seeds failed only before. Replayed alone, two fail under both models. In the third the runs differ from an early write on, whose revision id is another.

## Review of changed fault tests

A model that wrote neither the product nor the tests reviewed each check that was changed after a failure.

| Change | Verdict | Action |
|---|---|---|
| f1efb02: a superseded leaf may return if one of its ancestors was never seen as a leaf | Justified: fingerprints are read only when a leaf would become a conflict, and promise 6 excludes these revisions. But it also excused ancestors that the summary rejects | The ancestor must now escape both the fingerprints and the summary. With `wasPruned` returning false, 10 of seeds 1 to 1,000 fail instead of 7 |
| eedf5d4, 354aa27: judge a leaf by the state before the read, and only at the read where it returns | Correct. Both repair the bookkeeping of that exception | None |
| 2ce613e: any alarm is excused on a disk with a flipped bit | Too weak. Only a parked compaction needs that, and the merge guards share its counter | A merge alarm fails the seed on any disk. Leaked goroutines are still excused in every seed that flips a bit |
| 5052869: no flipped bit in seeds with large bodies | Not justified: it removed the workload that exposed a real cost | Reverted, and `TestFlippedBitInLargeBodyIsNeverServedAndIsRepaired` added |
| Memory cap: a new process for each check | Justified by `RLIMIT_DATA`, but blind to memory retained between checks | `TestRefusedInputIsNotRetained` uses one process. Its live heap was 3.6 to 18 MB after each check; the limit is 64 MiB |
| 85f7dd7: `byteLimit` 200 instead of 400 for the old disk | As strict. The assertion is the same, and fails if the limit blocks the handshake (50) or admits all 301 documents (1,000). The failure at 400 did not recur in 30 runs | `TestOldDiskIsNeverReadyAfterAPartialCatchUp` requires every document on a ready node, at five limits |
| 47f2a0b: `test/faults` routes a tombstone that names channels | Justified, and stricter on final states. Read, not run | None |

Seed 80310, run to its end at eedf5d4, passes after 6 min 39 s of processor time, which exceeds the default `-seed-timeout`.
Each search took 9 to 16 s. Each `View` searched twice, because it discarded the error of its caching read, and several ran
before the simulated scheduler let the store close. In the store test, with the race detector on a loaded machine, the
failing read took 34 s and the rebuild another 34 s. With the stricter checks, seeds 1 to 8,000 pass; 635 of them flip a bit.

## Review of the checks that changed with the assignment register

A model that wrote none of them reviewed nine commits. It removed each exemption of the simulation, and ran 2,500 seeds that all had the reassignment workload with
restricted grants (40% with the base protocol) and 2,500 that all mistyped channels. It then planted bugs, each alone, under the resulting checks.

| Commit | Without the change | Verdict | Planted bug |
|---|---|---|---|
| 0679662: the tablet also lists the hub | Only a hub may route the tombstone, as documented. But the failover hid whether a depot accepts the three other documents | Restored: the depot alone must accept those, and refuse the fourth | A depot omits no channel: the test fails |
| 0517ad2: no reassignment check for a leaf in a channel that the hub lacks | 3 seeds fail. Each node rightly reports a refusal, which promise 3 excludes | Narrowed to channels outside the node's write grant. Narrowing it to depots was wrong: their tablets download that leaf | Conflicts routed by all live leaves: 95 of 200 seeds |
| a5513c5: none after a disk loss with the base protocol | 1 seed fails. A tablet with full access carried the move, and so had no attestation | Narrowed to documents whose move such a node has held | Attestations ignored: 20 of 600 seeds, some with the base protocol |
| d38e912: a leaf that conflicts with a rerouted tombstone is visible | 2 seeds fail. It is the rule for any other revision in the reader's channels | Kept, but a tablet that loses grants must really have changed them | Reads by channel history: 16 of 200 seeds as `leak`, and more do not converge |
| c76d466: an exported edit need not be retained; a store test removed | No seed fails, but the export is the copy that the check asks for. No test replaced the restart of a node with a revived document | Exemption kept. The node test now restarts the tablet and stops the stale hub | No repeated removal and no request for a stale state: it fails. Either mechanism alone suffices. A partial server's confirmation trusted: two node tests fail |
| 2d8d8f0: the process test takes a conflict's channels from the hub | The old rule contradicts the register | Kept. A device read of a conflict is checked exactly only in documents with one reassignment | Conflicts routed by all live leaves: 47 violations. Reads by channel history: 14,196 |
| 8b0ac8c: a former holder's move back changes nothing | As documented. It had no test, and the checker would still have reported the author's drop as a lost edit | Kept and completed, with three cases | The same move by a hub is a `leak`; a drop without a concurrent edit is a `lost edit` |
| bca48f2: a depot's own edit outside its grants | No seed fails. The hub must refuse that edit, and the ancestors are still required | Kept | As for 0517ad2 and a5513c5 |
| 31be930: 660 instead of 570 bytes per document | 570 needed the codebooks, which leaked deleted text. A first sync really is larger | Now 630; the test measures 611 | |

One planted bug was missed: a server that never overrules a foreign write passes 200 seeds. In this workload a hub's number outranks a tablet's anyway; the tests of `residency` catch it.

The review of the same day's fixes found two bugs. Since 21fb2f5 a device's attestations could use a depot's disk reserve, which revocations need.
After d8a9311 an obsolete refusal returned if the tablet had synced with a second depot in between.

## Not covered

- HTTP, WebSocket, TLS and authentication: the dial function hands the connection straight to `ServeSync`.
- Read errors, and damage to a log or manifest. Flipped bits are injected only once the fleet has converged.
- A failed fsync leaves its data unsynced but intact; Linux may also discard it.
- Clocks that differ between nodes, and timers that stop during a pause.
- Scale: at most 8 nodes and 20 documents. Small page and frame sizes stand in for long feeds.

## A crash of the race detector

One CI run died inside ThreadSanitizer while a timer fired. Go 1.26 gives all timers of a `synctest` bubble one race
context, and a `select` on an expired timer fires it on its own thread. Eight goroutines that receive from
`time.After(0)` crashed 5 of 5 runs on four processors, and none of 5 on one. `test/bubbletest` therefore runs bubbles
on one processor in race builds, and CI runs the fleets once more in parallel without the detector.

## Seeds that failed at bb2e2cc

Of seeds 5000001 to 5020000, six failed. They replay only on that commit.

| Seed | Failure | Cause |
|---|---|---|
| 5007754 | A tablet drops its own tombstone | A hub rerouted a forwarded tombstone; see [refused-work.md](refused-work.md#whose-tombstone) |
| 5014549 | A depot keeps a document that has left its channels | A resumed session discarded a have set above 1,536 bytes if the client could not read the document. After a lost grant, that set is its only claim to a removal |
| 5007606, 5016462 | Hidden leaves stay for ever; a refusal is pending at rest | The checker's error: it looked for forbidden pushes among visible leaves only. 5007606 also showed that a relayed refusal caused no failover |
| 5017529 | A hub's record of its peer is wrong | Two concurrent handshakes of one peer updated two maps in different orders |
| 5006963 | A goroutine outlives the run | `Close` did not wait for the attachment collector. The seed was really 5006962, whose success had been reported before its goroutines ended |

Once the checker saw hidden leaves, seeds 1039, 5000003 and 5007438 of 0583429 failed: the author of a refused edit was caught up
([true-status.md](true-status.md#who-learns-of-a-relayed-refusal)). A blind spot that causes false failures had also hidden true ones.

## Checks that had been weakened

Seven commits had eased a test without a review, mostly to save time. fcf22b3, eefed97 and f139921 restore them.

| Commit | Restored | Result |
|---|---|---|
| ef83d94, db66062, d9b1826, 438b3fe | Connection budget, backlogs, hot edits, the small tuning, exact quotas, 300 branches | Pass |
| a685258 | A backlog that begins during a first sync | 24 unreliable seeds pass |
| 1366410 | The count of alarms in a fleet with a defective document | It had failed because a crashed process counted alarms that the checker no longer read. They are read now |
| be9e64e | No second edit of one parent in a defective document | 2 of 2,000 seeds failed, rightly excused before: the parent had returned as a false conflict. 22e08c6 excused one edit for each read that shows such a return, but 1 seed in 20,000 had a return between two reads. Now only a defective revision, or a document in which a guard has reissued a leaf, is excused |

Depots and tablets now have their own tiers, also with full grants; before, every unrestricted node counted as a hub and every
restricted one as a device. Attestations are still not simulated.

## Seeds that failed at bc1046f

Of seeds 7200001 to 7220000, three failed: 7208779 (the double-extension check above), 7219915
([a displaced dot](defective-devices.md#a-dot-that-is-dropped)) and 7214981, in which Pebble reread a corrupt table without a pause and so
stopped the simulated clock. With those fixed, one of seeds 7300001 to 7307000 failed, and is **not fixed**. In 7300731 a hub loses its log
and reverts to a leaf whose attachment it had collected. A defective device's counter then keeps that leaf as a false conflict, and its
attachment stays unreadable, because no node has it any more. That seed has fingerprints turned off; with them it passes, since a peer
that remembers the pruned id discards the leaf without fetching it. Without them no evidence of ancestry remains, and the rule is then to keep the
leaf. Dropping a leaf whose attachment is absent would lose an edit whose file was merely damaged. Status names the document until it is resolved.

## Seeds that failed at a4c33ce

Nine of 40,000 failed. Four are resolved:

| Seed | Cause | Fix |
|---|---|---|
| 27027301 | A tablet had created the id of a document that the hub then assigned to it. Its request had a have set, so the hub did not treat it as a new holder and signed no attestation. After a restart with an empty disk, the hub refused its edits for good | The have set must include the current assignment |
| 27025403, 27034344 | Nothing waited for the timer callback of the tail probes, which outlived the run | They are a task of the session |
| 27031480 | The checker's error: it required the upload of a depot's own edit of a document outside its grants | It requires the nearest ancestor by another author |

The other five were not fixed then. [residency.md](residency.md#moves-by-tablets) has the fixes of the first two kinds.

**A lost reassignment never returns a dropped document:** 27003352, 27007636 and 27030779, and 5730 at 7e38ed0. The only hub reassigns a document
while the depot is unreachable. A tablet fails over to the hub, gets a confirmed removal, drops the document and returns to the depot. The hub then restarts
from an older disk. Hub and depot agree on the old state, and the tablet's checkpoint of the depot is past it, so the tablet lacks it and reports
`caught_up`. No edit is lost. The document returns at its next change, or when the tablet syncs with the hub, as a second tablet does in 5730.

The drop invalidates the tablet's checkpoints of its other upstreams for one id, and only the tablet knows that. The last of these options was built later:

| Option | Objection |
|---|---|
| Delete the other checkpoints at such a drop, or request the id from the other upstreams | A depot that is only stale then returns the order to its former crew, which is far more common than a restore |
| The same, once a depot's roaming hint names an unknown epoch of the hub | Hints travel only with pages, so an idle depot sends none. They name no role, and do not pass through a second depot |
| A depot offers everything again after each restart of the hub | Every tablet reconciles after every restart |
| The tablet offers its unreplicated eviction marker to its other upstreams. The depot requests the id from its own upstream, and enters it into its feed again if the answer is a state | Probably right: the hub decides, and the cost is one request for each drop. It needs a capability and a durable flag in the refetch request |

**A tie keeps the former crew:** 27011062, also at a4ed0d0. A tablet moves a document from `c` to `b`, while the hub overrules another tablet's creation of the id
by assigning `c` again. Both add 1 to the register, and the tie unites the channels. The first tablet then receives later bodies of `b` until the conflict is
resolved. The register cannot tell an overruling from a move, which a fix needs; a larger increment for moves only shifts the tie.

**A depot's move without an attestation:** 27034137, in a fleet without attestation keys. A depot reassigns a document during a partition, and its tablet adds a channel
that the depot may not write. The hub refuses the depot's push for that channel, and the tablet's own as an unproven reassignment. Both keep their edits and
report the refusal. The checker is right that the tablet's grants allow its edit, so it was not changed.

## 20,000 seeds on 21fb2f5

Seven of the seeds from 40000001 on fail to converge. The 300 small-disk seeds from 41000001 on pass.

| Seeds | Symptom |
|---|---|
| 40010771, 40012324, 40017285 | A tablet lacks a document that the hub has: [the lost reassignment](residency.md#a-removal-that-a-restore-undoes) |
| 40005268, 40012574, 40016161 | A node still reports pending or refused edits |
| 40018293 | A tablet keeps hidden leaves: [a stale report](residency.md#other-seeds) |

Small-disk seed 33 found that storing an attestation below the disk reserve ended every session of a full tablet, which then never dropped anything. Attestations now use the reserve.

## Wrong status at 21fb2f5

| Seed | Cause | Fix |
|---|---|---|
| 40012574 | A one-shot sync retries no refusal. Its last acknowledgement restored one that the continuous session had resolved, and an idle session repeats nothing | Beside a settled continuous session, it may only lower the count at the same position |
| 40005268 | The Hello and Subscribe of a killed peer arrived after its next epoch had acknowledged. They took over the record by its URL, and lowered it to 0 | A Hello applies the last acknowledgement of that epoch's open session again |
| 40016161 | A depot delivered a tablet's tombstone, and the hub omitted its channel. The hub then refused the tablet's own, covered copy, because no feed of that channel lists it | That condition applies only to a state with a live leaf |
| `-unreliable` 12790024 | A standby session between hubs never advances, so each silent break counted as a timeout that was too short. The timeout grew to 50 s, and the dead session took over the feed | A standby session does not count. With a break 2 s into each, a test made 5 connections in 2 minutes before, and must now make 12 |

For 40005268, keeping every record whose epoch is connected was rejected on paper: the session of a hub that has lost its disk stays open for 50 s, and its record would hide the loss.

Three older seeds are limits, in which nothing is lost and a refusal or a conflict is shown.

- **27034137** needs a fleet without attestation keys. No rule over the two states can tell that push from a claim of a foreign id.
- **7300731** needs a defective counter, a lost log and disabled fingerprints, so no evidence of ancestry is left.
- **26006551** needs a single hub that loses its disk after it has confirmed an edit, and an author that reads none of the document's channels. The depot reports
  the refusal. The tablet does not, as it would not after a drop. Asking for every retained document would add up to 30 days of a write-only tablet's reports to each catch-up.

Two later seeds concerned attestations.

| Seed | Cause | Fix |
|---|---|---|
| 53014910 at 82ec419 | The hub read the assignment number again to sign it, and signed 0 because the document had changed. Its new holder got no second attestation, and was refused for good after the hub had lost its disk | The transfer carries the number, and the second read is gone |
| 54016767 at 5eb67af | The checker's error, as in 27034137: without attestation keys, a hub must refuse a reassignment that it has lost, and the tablet reports that | The model expects that refusal, only in such a fleet and only if the tablet holds a later server's assignment than the hub |

## Runs after those fixes

Each row used new seeds. A dash is a kind that was not run.

| Commit | Default | Small disks | Authentication | Unreliable | Failures |
|---|---|---|---|---|---|
| 0193d86 | 2 of 20,000 | 0 of 300 | 0 of 500 | 0 of 100 | A tablet lacks or keeps a reassigned document |
| 82ec419 | 3 of 20,000 | 0 of 300 | 0 of 500 | 0 of 200 | The same, and 53014910 |
| 5eb67af | 3 of 20,000 | 1 of 300 | 0 of 500 | 0 of 200 | A wrong removal (54002535), a leak (54002702), 54016767, and [flushed logs on a full disk](full-tablet.md#traps) |
| fbfb32e | 2 of 20,000 | - | - | - | A body reaches a former holder (55015003); a restored hub refuses a depot's reassigned document in a mixed fleet (55019164) |
| 13cabca | - | 0 of 300 | - | - | |

No run had a wrong status. Every failure of a default seed concerned [where a document lives](residency.md).

## Late findings in status and discards

| Seed | Cause | Fix |
|---|---|---|
| 65008443 at 5563343 | The fix of 40005268 applied the last acknowledgement of a half-open session over a newer one, and so restored two refusals | It applies only what the ledger does not supersede. The seed is the only test: an attempt at a node test passed without the fix |
| 65009007 at 5563343 | A receiver read the sender's "disk is full" as its own, and waited 10 minutes for space. Meanwhile a tablet preferred a depot with too few channels to the hub that relayed the refusal | The sender's errors are retried as usual, and the fallback is a server with every channel |
| 72008119 at fc331ce, the only failure in 50,000 | A tablet without a subscription discarded a document. A stale hub answered the refetch, and the other hub's checkpoint was past the newer state | A discard deletes the pull checkpoints, and a server offers a client's own states to every client that can discard |

Offering own states exposed an older race under load: an equal offer cancelled the download that repaired a lost attachment. Such a document no longer compares as equal.

Two other fixes of 72008119 were rejected on paper. A marker that stays pending until a state covers the discarded one never clears, because the refused edit is part of it.
Forbidding the discard of a document that a full disk refused leaves the refusals that only one hub makes for another cause.

The 300 small-disk seeds from 73000001 on pass at d9b923b. Four of 48,000 further seeds fail at 1a9561c, and also at d9b923b. They are open:

| Seed | Observed |
|---|---|
| 75404077 | A leak. One hub imports an unrelated branch beside a tombstone while another re-creates the document in a new channel. A tablet of the tombstone's channel receives both bodies |
| 74001580, 74400734 | A tablet creates an id that belongs to another crew, with a mistyped channel, and deletes it. The tombstone stays pending on the tablet; the model expects it to be uploaded or dropped |
| 75405313 | After a defective device's writes, a tablet keeps a hidden document for good |

At 739f820 the 20,000 seeds from 76000001 on pass. Of the 300 small-disk seeds from 77000001 on, 77000202 fails, as it does at d9b923b: a manual tablet that was killed
during a sync makes no edit for an hour. The suspected cause is the workload, whose writer waits for `CheckReady` and starts no sync meanwhile. That is not confirmed.

## Reviews of the late changes

Three independent readings of 1a9561c found nine bugs, and reproduced each. Eight are fixed, with tests:

- A device could delete an index definition, and could refer to a foreign photo by its digest under a former grant.
- A discard kept the checkpoint of a former upstream, and a failed discard deleted checkpoints.
- A working fallback session counted as a failed round. A longer timeout in the fallback test had hidden that.
- One refused document kept a session resumed.
- Two on-demand depots added up each other's progress, so a download never timed out. A damaged retained photo was not fetched from the other hub.

Taking the maximum of relayed progress has a cost, which a fourth reading reproduced: after a depot's failover its counter stands still, so its client can time out and must read again.
A clock in the counter cures that, but depends on the depots' clocks agreeing, and was not taken.

`import --edited` still converts each line alone, so it can change the winner of a document with several lines. Skipping those documents would lose their edits instead.

## Four later errors of the checker

| Seed | What the product did | Correction |
|---|---|---|
| 112006821 | `Close` reported a stall of over 20 s, after a jump of the clock | The jump extends the excuse for a process that is shutting down too |
| 112004268 | A depot that had fallen back to another depot had not yet returned to a hub | The check of the carried deletion waits for the tombstone, up to the convergence timeout |
| 112006115 | A depot dropped a stock peer's tombstone that had no channel there, once the hubs held it | The node that imported such a tombstone may drop it. The check of two copies still applies |
| 120007662 | A hub refused a tombstone with a body, of an unknown document whose only channel the tablet had lost | The model of the grants knows that refusal. That seed's schedule changed before the correction, so it does not test it |

Two of those corrections were wider than their cause. The wait for a carried tombstone now needs an upstream depot without the grant, and an imported
tombstone counts as unrouted only if the node had shown no routed revision. A branch id again needs a revision, or another unacknowledged creation (seed 131014927), that its author may drop.

| Seed | What the product did | Correction |
|---|---|---|
| 125008291, 124006096 | The depot deleted one of two live leaves, which resolves a conflict and opens no delete conflict | The check applies if the depot's tombstone left no live leaf |
| 123002880 | A tablet kept a hidden order whose photo had been lost with a hub's disk, so that no hub held it whole | A node need not drop a document whose content the hub reports as missing |
| 130005357 | The callback of a cancelled session was still in a preemption of 16 ms, which the simulation had injected, when the run ended | The run waits for the longest preemption before it looks for leaked goroutines |

Two errors of the checker remain, both seen at a511353.

| Seed | What the product did | What the checker omits |
|---|---|---|
| 141008151 | A tablet kept a file above its budget. A visible order shared it with a hidden one, whose content the hubs reported as missing | `checkOnDemandProgress` exempts the files of such an order only if it is visible |
| 140000011 with `-unreliable` | A tablet moved to a hub that was still in its first catch-up, and rightly refused sessions. The hub had staged 1.29 of a body's 1.8 MB, and still advanced | `checkBacklogs` starts `progressTimeout` without waiting for that hub to be ready |
