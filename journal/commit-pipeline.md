# The commit pipeline

**Problem.** Nothing may be shown before it is durable, but Pebble makes a batch visible before its fsync, even with `Sync`.
An fsync takes 0.5 ms, so writers must share it, and a hot document must not hold its lock across one.

**Design** (`kv/pipeline.go`, `commit.go`).

1. Lock the documents, read them, compute and encode the new states. This runs in parallel.
2. Under one mutex, assign sequences and apply the batch without an fsync. Release all locks.
3. One goroutine syncs the log, then publishes counts and wakes watchers and writers.

A reader reads first, then waits if it saw a sequence above the durable one. That costs an atomic load in the usual case.

## Options considered

| Option | Why not |
|---|---|
| `Apply` with `Sync` under the document lock | A hot document is limited to one edit per fsync, and readers still need a watermark |
| Read from a snapshot taken at the last fsync | Each fsync creates a snapshot, which keeps old versions alive; writers need the newest state anyway |
| Striped locks | Two batches of 256 ids in 4,096 stripes collide 16 times on average, which serializes bulk writers. Locks are keyed instead |
| Apply batches in parallel | Log order then differs from sequence order. A snapshot is no longer a prefix of the feed, and counts need a merge operator |

These were rejected by reasoning, and not built. The last one is the remaining headroom.

**A trap in the feed.** It is not enough to return only durable entries. An update that is not yet durable has already
deleted the document's previous entry. A scan that skipped it would advance the reader's checkpoint, and after a power loss the old
entry would be back, behind that checkpoint. So a scan waits for [every change of its channels](package-layout.md#a-scan-waits-only-for-its-own-channels) in its snapshot, and a 409 waits for the state
that caused it. `TestNothingIsShownBeforeFsync` blocks the fsync and requires every kind of read to block.

## Figures

`bench/storage`, no cgo, 6 cores of a loaded machine, single runs.

| | Rate | Writes per fsync | p50 | p99 |
|---|---|---|---|---|
| 1 writer | 1,430/s | 1 | 0.6 ms | 2.0 ms |
| 64 writers | 27,900/s | 27 | 2.1 ms | 6.2 ms |

The serial step is mostly memtable insertion: five keys per new document and nine per update, each a chain of cache misses.
Sorting the batch lets the skip list resume from the previous key. Over 300,000 creates and 90,000 updates, insertion fell from 5.8
to 3.2 CPU-s, and the whole serial step from 6.5 to 4.7 CPU-s with the sort. Creates rose from 54,000 to 76,000 a second.
That was one pair of runs, and total CPU fell by more than the change explains, so part of it is noise.

At about 10 µs per document, the serial step caps a store near 100,000 documents a second on any number of cores. The goal of
more than that on 8 cores was not reached. A 16 MiB or 8 MiB memtable, meant to fit the processor's cache, was no faster for
replication and 12 to 20% slower for `_bulk_docs`.

## Shortening the serial step

**Keys are built and sorted before the mutex**, with provisional sequences that sort as the final ones will. That work was 2.8 of
the step's 10.2 µs per document in a profile of `_bulk_docs`. An update of a conflicted document also no longer deletes and sets
its conflict keys again, which were 6 of its 15 operations. Neither was timed alone.

**A combiner**, with which one goroutine applies the commits that queue behind its own, was built and removed. In a full replication the receiver was busy 90%
of the time and Pebble's apply ran for 45%: each handover of the mutex waits for a goroutine to wake. Four alternating runs on 8
cores of a shared machine:

| Full replication, documents per second | Range | Median |
|---|---|---|
| Mutex | 65,000-85,000 | 72,000 |
| Combiner | 70,000-120,000 | 94,000 |
| Combiner, and a frame's parts of growing size, so that the first is applied sooner | 69,000-91,000 | 81,000 |

PUT and `_bulk_docs` did not change beyond the noise there. Three later runs on an idle VM did not confirm the gain: replication
ran at 73,000-74,000 with the combiner and 68,000-84,000 without, and `_bulk_docs` at 67,000-83,000 against 82,000-101,000. That
VM was noisy too, so the comparison was repeated: six alternating rounds on an idle VM, 8 cores, with faster training.

| Per second: range, median | `_bulk_docs` | Full replication | PUT |
|---|---|---|---|
| Combiner | 85,000-106,000, 93,000 | 71,000-91,000, 80,000 | 30,000-34,600, 31,400 |
| **Mutex** | 92,000-114,000, 102,000 | 71,000-88,000, 83,000 | 30,200-35,900, 32,400 |

The mutex won five of the six rounds of `_bulk_docs`, and the other columns are within the noise, so 5290ff3 removed the combiner.
Its first gain probably came from the shared machine, where a wake-up waits for a core. The receiver then merged one frame at a time.
