# Package layout

**Problem.** Each feature had become more fields and methods on a few types. In 0583429, `store` had 88 files, and its
`Database` 22 fields and 99 methods. `Node` had 26 fields and 103 methods, and one mutex for links, sessions, replications
and the online switch. Any file of `store` could call Pebble or take the commit mutex, and four files declared key kinds.
Deltas, routing and the new write path were about to change exactly these places at the same time.

**Method.** A boundary was cut where few references point back across it. A small tool on `go/types` counted them for a
proposed set of files, and exported and qualified the names that cross in the other direction. Behaviour and formats stay.

## What was cut

| Part | Owns | What the cut needed |
|---|---|---|
| `store/kv` | Pebble, group commit, fail-stop I/O, the directory lock | The engine lost its pointer to `Store`. `Engine.Apply` takes a `Prepare` callback and a `Publisher`, so the commit mutex is private; five functions had locked it by hand |
| `store/layout` | Keys, values, and one table of key kinds | Nothing: no reference pointed back. Two kinds with one byte no longer compile, and the check and the repair read the table instead of their own lists |
| `feed` in `store` | The started, applied and durable ends of the feed, and the watchers | See below |
| `leafAdmitter` in `store` | Grants, quota, validation and pins for the leaves of a write or a merge | Three nested closures became methods |
| `node/supervisor` | Background tasks and the online switch | Its own mutex |
| `node/devices` | The records of clients | A callback for the flush |
| `node/adhoc`, `node/tasks` | `/_replicate`; the rows of `/_active_tasks`, which links produce too | Four callbacks into the node |

The split of `store` added 380 lines: imports, comments on exported names, and an iterator that hides Pebble's. It removes
no logic. What it buys is enforced by `depguard`, and planted imports confirmed the rules for Pebble and `kv`.

## The large types

A first attempt left the receiver, the sender, `exchange` and `Database` whole, because every method seemed to use every field. Assigning each field and method
to a part by a table, and listing the references between parts, showed few cycles. The receiver's went away with a flag on a removed download, one callback, and arguments in three calls.

| Type | Parts | Lines added |
|---|---|---|
| Receiver and sender (dd78500) | 21 types below two event loops. Each names its dependencies as fields, and they form no cycle | 313 |
| `exchange` (9602e01) | Parameters, body, memory reservation and renderer, and nine handler types. It keeps 21 of 147 methods | 68 |
| `Database` (3cf30b5) | Key access, settings and metadata, which see no documents; staging, fingerprints, codebooks, compaction and writer ids | 68 |
| Four binary decoders (5881104) | `binread` | -30 |

The parts of a session still embed it, for its options and its connection. Passing those one by one would lengthen most lines and hide nothing.
Splitting adds declarations and removes no logic. `deadcode` and `duplicates` then found almost nothing, so only deleting a mechanism shrinks this code.

## A scan waits only for its own channels

A scan must not return before every change of its channels in its snapshot is durable, because such a change has already
deleted the document's previous entry ([commit pipeline](commit-pipeline.md)). It waited for every commit of the database.
On a hub that merges uploads all the time, that is every scan.

| Option | Result |
|---|---|
| Look for an entry above the durable sequence in each scanned channel | Correct only while a document's channel history never shrinks, and costs a seek per channel on a full page. Not built |
| Keep the commits that are not yet durable, and test their channels | A mutex and a pass over all pending documents for each scan. Not built |
| **Keep the last changed sequence of each channel in 2,048 atomic slots, by hash** | No lock and no cleanup, for 16 KB per database. A collision only makes a scan wait as before |

The scan then reports the durable end of the feed as its position: the rest of its snapshot changed only other channels.

Measured in virtual time, with an fsync of 2 ms, 8 writers that write without pause to 4,000 channels, and 20 readers that
each scan one random channel:

| | Scans that waited | Mean wait |
|---|---|---|
| Before | 765 of 765 | 3.0 ms |
| After | 10 of 1,919 | 0.016 ms |

Watchers are still signalled by the goroutine that syncs, before the writers are released, and still carry no entries.
Handing each commit's entries to subscribers pays only together with a fan-out that uses them.

## What was not cut

| Proposal | Why not |
|---|---|
| `store/attachments` | 179 references to 60 names point back into `store`: the blob index changes inside a document's commit, and reads documents to rebuild itself. The interface would be most of `Database`, `transaction` and `reader` |
| A package for staging | 90 references to 25 names, for 340 lines. Staged bodies are deleted in the batch of the merge that uses them. It became a type instead |
| `protocol` on `binread` | One description of a message both encodes and decodes, over two buffers |
| Resumed mode | It is now a set of sizes for the one path. Without it a connection of 32 KB makes no progress ([resumable sync](resumable-sync.md)) |
| Offline edits sent ahead | They travel as pushed pages, and save two round trips ([pushed pages](pushed-pages.md)). Only the receiver keeps the older form, which earlier tablets send |
| `mallopt` on tablets | It is a documented setting of the allocator, and saves 25 MiB after large documents ([tablet memory](tablet-memory.md)) |
| A typed cause in the stored and sent form of a deferral | Peers of 0.1.0 and 0.2.0 send only text, so the text must be read anyway. One function now decodes it, and the control flow uses its result |
