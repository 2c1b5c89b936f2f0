# What sending costs a hub

## Problem

[hub-cpu.md](hub-cpu.md) left a catch-up at 1.25 times the CPU of 0.1.0, against a target of half. A first sync took four to five times as much, and a full replication
ran at 0.5 to 0.6 times the rate. The question was whether work that tablets share could close those gaps.

**It cannot without more bytes, and all three targets are still missed.**

Three alternating pairs on a 32-vCPU EPYC VM, with cgo, at 9e76030. Its host was contended in the first two, which makes the third the one to trust.

```sh
go run ./bench storm -scenario lan -tablets 150 -hub-cores 4 -rate 20 -site-directory /dev/shm -binary COPPICE
taskset -c 24-31 go run ./bench api -phases replicate -server-cores 16-23 -binary COPPICE
```

| | 0.1.0 | Now |
|---|---|---|
| Hub CPU per catch-up, ms | 34.5; 43.3; **29.8** | 60.9; 52.1; **39.1** |
| KB | 813-816 | 142.7 |
| Full replication, thousands a second; two runs each | 111-143; 108-112; **163-169** | 127-130; 87-89; **124-128** |

Three pairs at 6af2eea gave 1.22 to 1.28 times the CPU. So the 2 to 3 ms that the profiles below show as saved do not show in the ratio, whose noise is larger.

## Where the time goes

`perf record -g` on both hubs, in ms per catch-up. The machine was busy and `perf` adds to the cost of scheduling, so compare within the table.
`lan` precedes the changes below, `cellular` has the first, and `checkpoint` the first three.

| | `lan`, 0.1.0 | `lan` | `cellular` | `checkpoint`, 0.1.0 | `checkpoint` |
|---|---|---|---|---|---|
| Compress | 2.1 | 9.3 | 8.3 | 1.7 | 8.8 |
| Scan, read, encode and write | 6.4 | 9.6 | 9.0 | 7.1 | 9.7 |
| Receive, expand and merge | 10.1 | 18.8 | 18.2 | 6.8 | 12.1 |
| Compaction | 9.2 | 3.1 | 14.1 | | |
| QUIC | | 0.3 | 8.8 | | |
| The runtime's scheduler and monitor thread | 5.0 | 7.0 | 16.8 | 2.1 | 4.3 |
| Log, TLS, HTTP, collector, other | 9.6 | 11.5 | 15.4 | 2.7 | 4.7 |
| All | 42.4 | 59.6 | 90.6 | 20.4 | 39.6 |

Sending is a third of the total. **If it cost nothing, `lan` would take 41 ms, where half of 0.1.0 is 21.** Receiving alone takes 19. Without compaction, which 0.3.0 mostly
postpones, a catch-up costs twice what it did.

A handshake takes 0.9 ms, so neither resumption nor another signature can gain much. A session has 3.0 fsyncs against 2.2. On the cellular link each QUIC packet wakes
an idle process and passes through up to three goroutines. Most of that link's compaction runs in the seconds after the last arrival, which a short storm overweights.

## What each change gained

| Change | Measured by | Before | After |
|---|---|---|---|
| [Counted tables](lzp-tables.md) (784ae8d) | Encoding a pull; decoding a push, ms | 5.1; 0.73 | 4.3; 0.29 |
| Blocks stay in the encoder (82ec419) | Assembling segments, ms in the profile | 1.5 | 0.9 |
| Conflicts are moved to the front, not sorted there (3ee3867) | Scan and sort, ms in the profile | 1.9 | 1.2 |
| Buffers double (e450eb8) | Page faults in `lzp`, ms in the profile | 0.7-1.0 | 0.5-0.7 |

## Sharing work within a crew

**A cache of encoded entries** was built (f54adb4) and removed (fbfb32e). An entry was kept with the range of checkpoints that give the same bytes, so it also served a tablet
whose checkpoint differed. In `lan`, reading and encoding fell from 5.3 to 2.6 ms of about 60, while compression stayed at 8 to 9. That storm is the best case: all ten
tablets of a crew return within seconds, from equivalent checkpoints. In the fleet's storm two of them return, about 40 s apart, and a hub would have to keep 1,300 crews
of 0.6 MB to hit at most half of the time. 5% in the best case did not justify 230 lines and 256 MiB.

**A cache of compressed batches** would also save the compression, but no two pulls are equal. Each starts with that tablet's conflicts, and each crewmate's push moves about
30 documents to the end of the feed. `lzp` predicts from everything before, so one removed entry changes all later bytes. Estimates, from a captured pull:

| Design | Cost in bytes | Gain |
|---|---|---|
| Each segment compressed alone, and shared | 89 to 124 KB (measured) | Most segments still contain a changed entry |
| Three batches: conflicts, a shared one, and later changes | 5.6 KB (measured), and about 5 KB of superseded entries | About 7 ms when whole crews return |

The second would give back three times what counted tables gained, or 80 ms of a cellular link. It would also send text of documents that have since been deleted. Bytes come first, so it was not built.

## A first sync

`new`, 40 tablets: 93 ms against 25. zstd takes 53, reading 10, and encoding and copying 8. Version 0.1.0 had compressed each body when it was written.
Without a dictionary a stored body would be twice as large on the wire ([wire-compression.md](wire-compression.md)), and with one it shows deleted strings.
So sending stored bytes is no option, and nothing that reaches these sizes is much faster than zstd.

Batches of whole documents could be cached by their sequences, for an estimated 23 ms per hit. That helps only while a crew's tablets are set up together and nobody edits: a few dozen edits
touch most of its 25 batches. In a storm, new tablets belong to different crews. It was not built. `rewrite` has the same cause, and takes 1.6 times the CPU of 0.1.0 in `lan+rewrite`.

## A full replication

`bench api -phases replicate` on 8 cores of a busy machine, alternating; thousands of documents a second. Compare within a row.

| Change, alone | Runs | 0.1.0 | Without | With |
|---|---|---|---|---|
| A page of several batches, which are encoded concurrently (82ec419) | 2 | 72-76 | 33-34 | 37-43 |
| A buffer in the pipe between two local databases | 5 | 64-73 | 39-42 | 39-47 |
| Eight batches in a page, without that buffer | 5 | 64-73 | 39-42 | 17-46 |
| Both (9e76030) | 5 | 64-73 | 39-42 | 42-51 |
| Both, and entries that need no record are expanded in one part | 3 | 55-71 | 37-44 | 49-56 |

The earlier guess, that the sender's one goroutine was the limit, was a third of the answer. Timers in both event loops showed that they ran in turn, and that the receiver
spent 0.7 of 2.5 s in the fsyncs of 112 checkpoints, during which it starts no merge. Bypassing the scheduler, larger segments and pooling larger buffers changed nothing beyond the noise.

A document now takes 50 to 65 µs of CPU against 35 to 45. Plain bodies make the log, the memtable and each flush more than twice as large, and the source's blocks must be decompressed.
