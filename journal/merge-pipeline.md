# Merging consecutive frames concurrently

## Problem

Full replication used 2.2-2.5 of 8 cores. The receiver split each frame into parts and waited for all of them, so the
processors were idle while it unpacked the next frame, while the parts committed one by one, and during each page's
fsync. A tablet was worse off: its two scheduler slots, less the one left free, allowed a single part.

Per document, on a busy machine: 26 µs to merge, of which 6 µs hold the commit lock, and 5 µs in the sender's one
goroutine. Those two serial stages bound a session at about 170,000-200,000 documents a second.

## Choice

Each frame merges whole in a goroutine of its own, and the receiver records the results in order (0b94385).

- A page counts for the checkpoint only once its frames are recorded. The running merges continue during its fsync.
- An offer or a reply waits for the running merge of its document. At first only transfers and removals did, and a page
  could be acknowledged before its fsync: findings 9 to 12 of [fault-testing.md](fault-testing.md). The figures below precede that fix.
- Attestations, and the next read after a frame above 2 MiB, wait for all running merges.
- While other work queues for a slot, a session falls back to one frame, which bounds a storm's memory.
- A frame with no other running or expected, such as a tablet's offline edits, still merges on the receiver's goroutine.

An otherwise idle 32-vCPU EPYC VM, the parent and the commit alternately; six replications and three of each storm.

| | Before | After |
|---|---|---|
| Full replication on 8 cores, documents a second | 62,000-87,000 | 155,000-181,000 |
| Its CPU per document, µs | 37-50 | 31-34 |
| `lan -rate 4 -tablets 50`: p50; p99, ms | 66-67; 115-120 | 47-53; 87-93 |
| Hub CPU; tablet CPU per catch-up, ms | 78-83; 100-107 | 68-76; 106-109 |
| `lan -tablets 200`: p50; p99, ms | 56-61; 115-135 | 48-53; 90-99 |
| Hub CPU; tablet CPU per catch-up, ms | 22-26; 79-84 | 23-26; 88-90 |
| Interactive write p99 in that storm, ms | 6.3-7.5 | 7.2-7.9 |
| Tablet RSS after either storm, MiB | 25.3-27.0 | 25.6-27.2 |
| Tablet peak RSS (on a shared machine), MiB | 41.3-41.4 | 41.9-42.4 |

## Each variant alone

Six runs of a prototype with at most 6 frames, and 2 on a tablet. Four storms (`lan -rate 4 -tablets 50 -hub-cores 2`)
ran at once, on 8 cores each. The p99 of 50 tablets is their maximum, so the p90 ranks them better.

| Variant | Replication, thousands a second | Catch-up p90, ms | p99, ms | Kept |
|---|---|---|---|---|
| One frame at a time | 59-96 | 100-120 | 118-136 | |
| The prototype | 150-167 | 81-96 | 89-122 | Yes |
| With one more frame than there are slots | 158-192 | 77-87 | 88-113 | Yes |
| With a checkpoint every third page | 134-160 | | | No |
| With offers compared on both of a tablet's processors | | 80-91 | 88-108 | No |
| With the offer index built while the hub merges the offline edits | | 82-88 | 97-123 | No |
| With the extra frame and those two | | 74-92 | 90-116 | No |
| The same with `GOGC=300` | | 76-83 | 86-123 | No |
| The same with `GOMAXPROCS=4` instead | | 71-82 | 78-129 | No: 19 ms of tablet CPU and 0.8 MiB |

**Wrong guess:** that the checkpoint's fsync needed a stage of its own. It blocks the receiver for a quarter of a
replication, but the merges that are already running fill that time.

**A suspected cost.** In three alternating `checkpoint` storms of 600 tablets, hub CPU was 12.9-13.1 ms on 2829018 and
13.4-14.2 on a91993a. Six runs each of 200 tablets, without cgo, then gave 12.7-14.0 and 11.3-13.5, and four commits in
between 11.1-14.1. The difference did not reproduce.

## What remains of a catch-up

A traced tablet with 1,830 changed documents, on a busy machine, took 100 ms: 13 until the hub's offers arrived, 19 to
compare them from a cold cache, and 66 to merge on both processors. The merge's profile is flat; its largest parts are
verifying bodies and loading the previous states, at under a fifth each. A p99 of 40-70 ms needs less work per document
or more processors.
