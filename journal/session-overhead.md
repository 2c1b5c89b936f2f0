# What a session costs besides its documents

## Problem

With bodies [stored compressed](stored-compression.md), about half of a hub's CPU per catch-up went to neither reading nor merging documents. The targets were 17 ms and 0.6 MB per catch-up, and 2 ms when nothing has changed.

## Method

`bench/storm -scenario checkpoint -tablets 100 -rate 10 -hub-cores 2` on a shared 32-vCPU EPYC VM, variants alternately, three runs. `perf record` sampled the hubs' cores, and `schedstat` gave each thread's time and context switches. Identical runs differ by up to 3 ms, so the part that a change addresses is given too. Only figures within one row are comparable.

Go's profiler does not see the runtime's monitor thread. `perf record -p` misleads in another way: it reprograms a timer at each context switch, and so doubled the apparent cost of scheduling. `perf record -C` does not.

## Each change alone

| Change | Commit | Hub CPU before, ms | After | The part addressed |
|---|---|---|---|---|
| `Hello` in the upgrade request; one system call per flush (one run, plain bodies) | 40acd40 | 55.7; unchanged 3.8 | 60.3; unchanged 3.3 | Round trips after connecting 3.1 to 2.1; writes 1.76 to 1.67 ms |
| No fsync for a checkpoint of empty pages | 5c8061b | 27.6, 30.3, 26.6 | 26.0, 26.1, 26.9 | Log writes 1.0-1.5 to 0.9-1.1 ms |
| Continuous sessions scan at most every 250 ms under load | 488d38d | 26.0, 26.1, 26.9 | 25.4, 27.7, 25.6 | Context switches 64-69 to 60-65 |
| Timer slack for the monitor thread | b3eef62 | 25.4, 27.7, 25.6 | 24.2, 21.6, 23.8 | That thread 4.5-5.2 to 1.3-1.6 ms |
| Heap ballast, then 48 MiB and now 32 | 075ef81 | 20.0, 23.0, 21.4 | 19.0, 20.3, 20.4 | Collector 1.1-1.4 to 0.2-0.3 ms |
| Packed transfers | 430861e | 19.3, 18.2, 19.1 | 18.2, 18.5, 18.9 | Encoding 1.6-1.9 to 0.7-1.0 ms; 598 to 570 KB |
| Digests outside zstd; indexes as differences | ba4819e | 18.2, 18.5, 18.9 | 18.0, 18.4, 18.7 | 4 KB less |

At 5 arrivals a second per hub, a 250 ms batch holds little more than one tablet's edits. At the fleet's 33 it holds eight; that was not measured alone. It costs up to 250 ms of replication lag while a storm lasts.

On an idle machine, with hubs of 4 cores, 300 tablets and the other work up to c4c5f3a, a catch-up took 11.8-13.2 ms and 0.575 MB, and a reconnect with nothing changed 1.8-2.2 ms.

## The monitor thread

Go's `sysmon` sleeps for 20 µs, plus 50 µs of timer slack, and backs off only after 50 rounds in which it found nothing to do. Each wake-up of an idle process resets that. A hub works in bursts of a few milliseconds, so the thread hardly ever backs off, and in a VM each round is expensive.

The runtime has no setting for it, but Linux has a slack per thread. `syscall.AllThreadsSyscall` would also slow the scheduler's 3 µs sleeps, and is refused when cgo is linked. Writing `/proc/TID/timerslack_ns` affects that one thread, and needs `CAP_SYS_NICE`, which the systemd unit grants. All figures here were measured with it.

The expected cost was that a processor blocked in an fsync is handed on later. It did not show:

| | Before | With 500 µs |
|---|---|---|
| Hub CPU in `lan`, idle machine, ms | 45.5, 42.6, 44.1 | 40.2, 39.2, 42.1 |
| Write p99 in that storm, ms | 9.3, 8.1, 9.2 | 8.6, 8.6, 8.7 |
| PUT of a new document, 4 cores, per second | 19,200, 17,900, 21,500 | 19,900, 20,000, 20,200 |
| PUT of an update | 14,300, 15,000, 15,100 | 15,700, 17,500, 19,100 |

Its effect on reads from a cold disk was not measured.

## A short first page

On a slow link nothing flowed while the tablet compared 2,000 offers and uploaded their bases. With the first 512 offers in a page of their own (d8114aa), the `wan` p99 of tablets with a checkpoint fell from 1.37, 1.32 and 1.31 s to 1.29, 1.27 and 1.25 s. Hub CPU stayed within the noise (17.2, 16.4, 16.6 against 15.2, 16.3, 17.0 ms), and a tablet spends 1-6 ms more.

## An ad hoc push without a checkpoint

A link pulls first and so learns what the server holds. `POST /_replicate` pushes in a session of its own, and to an unfamiliar hub it offers all 3,000 documents, 900 of them stale. Plain `coppice serve` processes, 60,000 documents, 20 tablets in turn, a push and then a pull:

| | Hub CPU, ms |
|---|---|
| With a checkpoint | 12.2-15.0 |
| Without | 37.7, 38.1, 39.9 |
| Offers compared against the channel's feed, not by id (e8d3baf) | 36.3, 35.1, 32.0 |
| And no reply for a superseded state, with fewer parallel parts (ce293d4, 6766fb0) | 22.9, 22.6, 20.7 |

That is 1.5-1.7 times the catch-up with a checkpoint, against a target of 1.5. With 36,000 documents, and hot documents that had just been edited 150 times, it was 1.8-2.0 times (21-29 ms against 11-15). The rest is reading 900 records for their bases. A hub could instead vouch for another hub's feed up to its own checkpoint of it, so that the tablet offers none of what came from there. That was not built: every receiver would have to record how new each source's states were, and an error would skip edits.

## The start of a session

With nothing changed, the profile is flat: a quarter for the TLS handshake, an eighth for the monitor thread, and the rest in small parts. Two of those could be removed. Each was measured alone as a prototype, with `-scenario unchanged -tablets 600 -documents 300 -hubs 1` and both variants side by side on a loaded machine:

| Change | Commit | Hub CPU before, ms | After | Cost |
|---|---|---|---|---|
| No point read of the device's record or of the complete channels | 7c6cc40 | 3.08, 2.63, 2.63 | 2.87, 2.42, 2.52 | A cache of up to 65,536 records; a device's first session after a restart still reads |
| Stacks grown to 16 KiB in one step | e4167a0 | 3.33, 2.82, 2.57 | 2.98, 2.53, 2.48 | None in peak RSS |

Together, on an idle machine with `-scenario unchanged -tablets 300`: from 2.27, 2.30 and 2.07 ms to 2.10, 2.00 and 1.90. That is at the target, not safely below it. A key exchange without ML-KEM would save about a quarter of the handshake, and was not tried because it is weaker.

## What gained nothing

- **Wrong guess:** that a system call per TLS record was most of the cost of writing. It is the encryption, the copy and the loopback delivery.
- Frames of 640 KiB for 256: 12.9, 11.9, 13.0 ms against 12.6, 11.8, 13.2.
- Sending a state of several leaves without decoding it (part of 430861e) and packing it together left the reading of transfers at 2.4-2.7 ms, from 2.2-2.4.
- With nothing changed, on hubs that ran side by side: omitting the client's closing page gained 0%, sending the upgrade response with the `Hello` 2%, and a slack of 1 ms 3-5%. None was kept. Such a session is five wake-ups of an idle process, and 0.6 ms of it is the TLS handshake.
