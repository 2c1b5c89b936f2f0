# Optimizations that were removed, and two that stay

## Problem

d3e9d77 had several devices that depend on the internals of the Go runtime or of Pebble, and own code for jobs that a dependency does. They served two targets, 30 MiB for a tablet and 2 ms for an empty catch-up, which no longer apply. Their recorded gains came from different commits, so each was measured again, alone.

## Method

Each variant is d3e9d77 with one removal. `bench storm -tablets 200 -hub-cores 2 -rate 16` ran twice on each of three 8-core VMs, in random order, as root. A ratio is the median over the six pairs with the same machine and seed. The unchanged build had 44.5 ms of hub CPU per catch-up (40.9-49.6), 119 ms of tablet CPU (97-125) and a p50 of 68 ms (55-78). Removals that cannot affect a hub gave up to 1.06, so that is the noise. The p99 of 200 tablets ranged from 140 to 347 ms on the unchanged build and decides nothing.

| Removed | Hub CPU | Tablet CPU | p50 | Other | Decision |
|---|---|---|---|---|---|
| Timer slack of the runtime's monitor thread | **1.16** | 1.03 | 1.08 | | Removed: it guesses a thread id and needs `CAP_SYS_NICE` |
| Growing goroutine stacks in advance | 1.05 | 1.07 | 1.10 | | Removed |
| Heap ballast, with no replacement | 1.07 | **1.21** | **1.36** | A busy tablet has 4 MiB less | Replaced by the GC percent |
| The idle flush and the replacement of Pebble's memtables | 1.06 | 0.97 | 1.07 | An idle tablet has 30-32 MiB instead of 27-30 | The replacement is removed. The flush is Pebble's public API, and stays |
| Joining TLS records into one system call | 1.00 | 1.02 | 1.02 | | Removed |
| Own pprof and metrics handlers | | | | 0.8 MB of executable, 1.7 MiB on a busy tablet | Removed |
| The pacer of continuous sessions | **1.16** | 1.05 | 1.04 | | **Stays** |
| Own canonical JSON | | | | `_bulk_docs` 0.77-0.94 times as fast, median 0.86 | Removed |
| The same and the own member scanner | 1.04 | 1.05 | 1.06 | `_bulk_docs` 0.72-1.03, median 0.76 | **The scanner stays** |
| All but the pacer and the joined records | 1.20 | 1.11 | 1.34 | | |

## Wrong guesses

- The pacer was expected to be within noise. It is worth a sixth of a hub's CPU in a storm, because without it every catch-up costs the peer hub an exchange and an fsync of its own.
- The ballast was recorded as 1 ms of hub CPU. Its larger effect is on the tablet, whose live heap of about 4 MiB is otherwise collected many times in one catch-up. A fixed `GOGC` would also multiply the gigabytes of a hub, so the percent follows the live heap: the same 4 or 32 MiB of headroom, at most 400%.
- `jsontext` for both parsing and hashing validates each body three times. A quarter of `_bulk_docs` is more than the HTTP API may lose, so only the larger and riskier half went: 158 lines that sorted members by UTF-16 code units. The ids of d3e9d77 for unusual input are now fixed by a test, since they depend on a library. The library moves each object once per level, so a 7 MB body nested 255 deep takes 296 ms instead of 4.5.

The monitor thread is a real loss, and no design change recovers it: the runtime polls through each burst of work, so it costs most on a hub that is partly idle.

## After pushed pages

Three optimizations of offered pages were removed, because a returning tablet no longer gets or sends such pages. They still served earlier versions, and a push without a checkpoint.
The gains are those measured [when they were added](session-overhead.md); the removal was not timed.

| Removed | What it had gained |
|---|---|
| The offer index, which compared a large page against a copy of its channel's feed (e8d3baf) | 10% of hub CPU in an ad hoc push without a checkpoint |
| A short first page of offers (d8114aa) | 5% of the `wan` p99, now only for tablets of earlier versions |
| No lookup of offers while the database is empty | Not recorded. An empty database now gets pushed pages |
