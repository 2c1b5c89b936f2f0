# Telling damage from a torn write

**Problem.** One flipped bit in the log, after a clean shutdown, silently dropped 2,750 of 10,000 documents. One in the
manifest rolled the store back, and Pebble then deleted the tables that it no longer knew. `coppice check` found nothing.
Pebble 2.1.7's source explains each:

- `versionSet.load` stops at the first invalid manifest record and reports no error. Without a marker, `Open` creates a new instance.
- The newest log may end anywhere. Chunk headers carry a synced offset that can prove damage, but only chunks in later
  32 KiB blocks are consulted, and the first log of a directory has no such headers, because it is created before
  the format version is raised.

A truncated or missing file can never testify against itself, so the evidence must be in another file.

## Evidence for the log

| Option | Detects | Cost per group commit |
|---|---|---|
| A marker at clean shutdown | Nothing after a crash | None |
| Records inside the log | Damage that later commits follow; no truncation | None |
| **A watermark file, written after each fsync and synced within 1 s** | Everything after `kill -9`; all but the last second after a power loss | One 452-byte write |
| The same, synced before the acknowledgement | Everything | A second fsync |

The last one has since replaced the delayed fsync; see [bug 23](bug-23-damage-before-power-loss.md).
`go test ./internal/integrity -run - -bench Commit -count 3` built the last two and a control. On ext4, on a busy virtual machine, in µs:

| Design | Three runs | On tmpfs |
|---|---|---|
| No watermark | 578, 412, 200 | 1.4 |
| Delayed fsync | 428, 386, 201 | 3.4 |
| Second fsync | 561, 530, 389 | 3.7 |

The disk timings are noisy and were not interleaved. The best runs and the tmpfs column say that the write costs 2 µs, and that a second
fsync doubles a commit. That would buy detection only where a power loss and damage hit the same second of data.

The watermark is written after the fsync, so an old one is still true, and a crash causes no false alarm. Records inside the log
narrow the remaining second at no cost. The store requests each fsync with an empty batch, and issues the next only when that has
returned, so two such batches after a defect prove that it was durable. A defect that one bit explains is damage too, unless
the chunk has so few bytes in that sector that an unwritten sector could look the same.

## A tail that stays ambiguous

Marking every database as rolled back after each unclean stop was rejected without being built: a cut-off depot would refuse its clients
after an ordinary power loss, and a hub's tablets would all reconcile. It is also unnecessary for Coppice peers. The new epoch starts at the surviving sequence, so exactly the peers
that saw more reconcile, and the node's own checkpoints follow their data in the same log. What remains is CouchDB's protocol.

The first design changed only `instance_start_time` after a partial write, and kept the stored checkpoints, because they follow their data.
That was wrong: if both checkpoints have one session id, `compareReplicationLogs` takes the source's sequence, which is the later one.
A partial write now starts a new incarnation, at the cost of one comparison of all revisions. A reopen within one process
is exempt, because its watermark is current; otherwise each full disk would cause that comparison. `kill -9` also tore a write, in 5 of 285
restarts under bulk load, so the watermark holds Linux's boot id, and a restart within one boot is exempt too.

## The manifest

Its length would detect damage, but the repair would be a rebuild without levels: 17 s for 300,000 documents, and every checkpoint
lost. A mirror costs one fsync per flush or compaction, and the same store then starts in 0.27 s with nothing lost.

## Cost at startup

A hub with a 33 MB log after `kill -9`, until `/_up`: 0.24, 0.26 and 0.28 s before; 0.35, 0.36 and 0.39 s on the same files, which
includes their migration; 0.28 s in one run on files of format 2.

## Migration

A directory of 620,000 documents from the previous release, 20,000 of them with a winner to reindex, served 0.7 s after its first start.
It passed `check` after 25 consecutive kills at rising delays during that start. Backups need no version of their own: they hold
the version key, so the previous release refuses one of format 2 and installs nothing.

## The directory lock

Pebble's lock is a `fcntl` lock plus a map of path strings. Such a lock belongs to the process, so another spelling of the path takes it again,
and closing either descriptor releases both. Resolving symbolic links would still miss bind mounts. The store takes a `flock` on the data
directory first, and holds it while the engine is being replaced too.

## Wrong guesses and bugs

- The first scanner assumed one chunk format, took the first log of every directory for damaged, and rebuilt an empty store.
- A table that was truncated under a running store gave a plain `EOF`, so its reads failed until a restart and nothing repaired it.
- `DB.SSTables` fails if a table is missing, so it cannot list what was lost.
- The simulation showed that only a manual compaction restored a damaged codebook file. Each open now verifies them.
- It also showed that a truncated `OPTIONS` file whose checksum a power loss had lost was refused as an unknown format, in 2 of 2,500 seeds.
- A review found that `catalog` lacked the renewed token, without which a rebuilt tablet cannot sync once its configured token has expired;
  that a record and its recheck marker can revert separately; and that one sector with `EIO` made even `coppice repair` fail.
  Only that command reads such a sector as zeros: a running node cannot tell it from an outage of the device.
- A copy of a running directory in name order read `WATERMARK` after the log, which then looked truncated. The name now sorts first.

With the inspection of logs removed, 20 of 400 simulation seeds fail, 7 of them as a silent loss.

Real processes of all roles were stopped or killed 68 times under load, with no false alarm, and their directories then got 238 random faults.
The 50 that lost a document were all reported by `check` and by the alarm. The 15 that raised no alarm lost nothing.
