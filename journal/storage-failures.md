# Full disks, failed writes and corruption

**Problem.** The store is a library inside a tablet app, and must survive a full disk. Pebble is written for a server that
crashes and restarts. Its source shows that it panics on a log write error with its commit mutex held, calls `Fatalf` on a
manifest error or a damaged block, and retries a failed flush in a loop without a delay.

## Write errors

| Option | Result |
|---|---|
| Recover the panic | Locks stay held, `Close` deadlocks, and some panics are on Pebble's own goroutines |
| Block and retry in the file system layer (`vfs.OnDiskFull`) | Writers hang instead of getting an error, and retrying a failed fsync is unsound |
| **Freeze the directory, and reopen** | Chosen |

The first two were rejected from the source, and not built. `failStopFS` records the first write error and from then on drops
all mutations while reporting success. The disk is exactly as after a crash at that call, and Pebble closes normally. The
pipeline checks the recorded error after each fsync, so nothing is acknowledged. Reopening is ordinary crash recovery, with a
new writer id, so no dot is issued twice. Every `Database` of the old instance fails for good; otherwise a sync session
could store a checkpoint past merges that were lost.

A full disk has two lines of defence. Writes are refused below a reserve, which leaves room for flushes and compaction. If
another program takes the reserve, reopening fails too, because Pebble writes a table at startup. The store then syncs the
logs and opens read-only.

## Corruption

A record has its own checksum, for damage before Pebble's. Such a document is treated as absent by sync, so a peer replaces it.

A damaged block is worse: every compaction that needs it fails, and it may hold any kind of key. Excising the table's key range
would also delete the intact, newer keys of other tables in that range, including offline edits. Skipping the range with a
merged iterator has the same flaw. So `salvage.go` replays each table by itself, oldest first, from both ends towards the
damage, and `repair.go` derives the indexes from the records. The result is equivalent to an old disk, which sync already handles.
[damage-salvage.md](damage-salvage.md) replaced that reader, and [damage-detection.md](damage-detection.md) covers the log and the manifest.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Random I/O errors | Pebble panics on its own goroutine if a compaction's read fails between two versions of a key | Park that goroutine and abandon the instance (`abandon.go`). It inspects the stack, which is fragile, but nothing else keeps the process alive |
| Random I/O errors | `pebble.Open` panics if its last directory listing fails, because it has already started background work | Treat that error like a write error |
| Simulation, 1 seed in 2,000 | Pebble creates a manifest and its marker with no directory sync between them. A power loss that keeps only the marker leaves a store that cannot open | Sync the directory before each marker |
| A real 32 MiB tmpfs | The free space reading was cached for 100 ms, in which writes used up the reserve | The reading also expires by bytes written |
| Simulation | A rebuild accepted a wide document with lost parts: a summary without its leaves | The record stores the digest |
| Simulation | A stale upstream cleared a recheck marker, so a reassigned document stayed on a tablet | The marker stores the announced summary |
| Simulation | A compaction paused as long as its last step, which was hours after a suspend | Cap the pause |
| A test that hung | `pebble.Open` waits for compactions that it starts | The scheduler starts after `Open` |
| One crash in CI | Pebble caches the compaction that it picked, and panics if that was a manual one that has been cancelled since | The scheduler recovers from exactly that panic. Never cancelling would make `Close` wait for the compaction. A test forces the order by withholding the grant |
| Review of stored compression | Both copies of a codebook were keys, usually in one table. A damaged footer then destroyed an unsynced edit in another, intact table | The second copy is a file, at two fsyncs per codebook |

Pebble 2.1.7 was still the newest release when this was last checked. It has both panics, and no option to skip its search
for a flipped bit, which computes up to 327,680 checksums of the damaged block.

One fix was wrong. Ignoring a removal whose summary equals the local one looked safe, but equal summaries do not imply equal
leaves: a path can remove a false leaf without changing the summary. The simulation found that two minutes later.
