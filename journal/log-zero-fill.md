# Zeros ahead of the write-ahead log

**Problem.** One client adding 2,000 branches waited 1.3 ms per request, and an ordinary write cost the same. Pebble
recycles its logs, but a new node has none to recycle until its first flush, so every commit appended.

A write of 4,200 bytes and an `fdatasync` on ext4, median of 800, two runs on a shared disk:

| The blocks are | ms |
|---|---|
| Appended | 0.54, 0.64 |
| Reserved with `fallocate` | 0.42, 0.49 |
| Zero-filled beforehand | 0.21, 0.23 |

An append changes the file's size, and the first write to a reserved block converts its extent. Both commit the file
system's journal.

**Choice.** After eight consecutive fsyncs of at most 32 KiB, the log is extended with zeros: it doubles, by at most
256 KiB at a time. Larger commits are never zero-filled, since they would write every block twice, and a quiet tablet's
log stays small.

`bench/wide -shapes siblings`, "add all", three alternating runs on 4 shared cores: 3.32, 2.65 and 2.62 s before;
2.30, 1.97 and 2.09 s after.

In 0.3.0 the two limits are 192 KiB and 1 MiB; see [write-path.md](write-path.md#put).

**Safety.** A crash now usually leaves a log with a tail of zeros. Pebble accepts that only in its last log, so a second
crash right after recovery was the concern. Recovery flushes, and retires the old log, before it creates the next.
`TestZeroFilledAndRecycledLogsSurviveRepeatedCrashes` covers it.

**What remains** of the 0.83 to 0.89 ms on an idle machine: about 0.25 for the fsync, 0.25 for an HTTP round trip (a GET
takes that long), and 0.3 in the handler, whose profile is flat. A wrong guess was the hand-offs between goroutines:
all wake-ups together are under 0.1 ms of the server's profile, so letting the writer sync the log itself was not built.

**The floor.** `taskset -c 8-15 go run ./bench/wide/floor -server-cores 0-7`, six runs on an idle VM, alternating with `bench/wide`:

| Per request | ms |
|---|---|
| Write and `fdatasync` | 0.21-0.27 |
| An empty `net/http` handler | 0.22-0.24 |
| A handler that only writes and syncs | 0.46-0.54 |
| Adding a sibling | 0.75-0.91 |

The target of 0.45 ms is below the floor. Three attempts at the gap were made on a shared machine, and dropped:

| Change, alone | Result |
|---|---|
| The writer syncs the log itself | On tmpfs, the wait for durability took 34-41 µs against 24-45. One pair of series had suggested 15% end to end, which timers inside the handler did not confirm |
| `_revisions` decoded without reflection | 24 against 27 µs for 100 ids |
| Pooled input buffers for `_bulk_docs` | Within the noise |

On tmpfs the handler takes 0.23-0.34 ms: 0.09-0.12 to read and parse, 0.04-0.07 to load and merge, 0.06-0.09 to encode and apply.
