# Memory of a tablet process

**Problem.** The target is 30 MiB of RSS for `coppice serve --role tablet` with 3,000 documents. The first
measurement (`go run ./bench/cli -documents 0`) gave 37.3 MiB after a first sync and a read of every document, and it
did not fall in 20 idle seconds.

All figures are single runs on 16 cores of a loaded 32-vCPU machine. Repeats differed by up to 1.3 MiB.

## Where it goes

| Part | MiB |
|---|---|
| File-backed pages of the executable (22 MB of code and tables), shared between processes | 19.5 to 20 |
| Live heap, of which 3 is Pebble's memtables and block cache | 5 |
| Free heap, stacks, GC metadata, per-processor caches | 8 to 13 |

Two wrong guesses. Package initialization is cheap: about 10 ms on the loaded machine, and the largest allocation by
one package is 97 KB. And the linker's dead-code elimination is not defeated by `text/template`: `-ldflags=-dumpdep`
shows no reachable reflective method call. The file-backed part is the price of one binary with Pebble (which itself
links the Prometheus client and Sentry), TLS and the HTTP API.

## First round: the runtime

RSS in MiB, after the first sync / after a restart.

| Change | Busy | Idle, with the release below | Cost |
|---|---|---|---|
| None | 38.6 / 32.8 | | |
| Release free heap when idle | 38.0 / 33.8 | 32.5 / 28.9 | 20 to 30 ms of CPU per burst; a wake-up every 2 s |
| `GOMAXPROCS=2` | 36.2 / 31.4 | 31.0 / 27.4 | First sync 0.25 to 0.28 s, and 0.37 to 0.39 s in another round |
| No heap sampling | 35.7 / 33.0 | 31.8 / 28.2 | No heap profile unless `GODEBUG` asks for one |
| `GOGC=50` | 32.9 / 30.7 | 31.7 / 28.8 | First sync 0.25 to 0.44 s, and 0.37 to 0.69 s |
| All four | 31.5 / 28.8 | 29.5 / 26.9 | First sync 0.44 s |
| **All but `GOGC`** (chosen) | 35.7 / 32.3 | 30.6 / 27.7 | |

`GOGC=50` would meet the target when idle, but it nearly doubles a catch-up's time on the tablet, which is the main
job. It remains available as the ordinary environment variable. So the target is met by a restarted idle tablet, missed
by 0.6 MiB after a first sync, and missed by 2 to 6 MiB while busy. The private (anonymous) memory is 8 to 11 MiB when idle.

## Second round: any small node, and the default build

Two cases had not been measured. Plain `coppice serve`, filled by `POST /_replicate`, has a hub's settings and idled at
44 to 48 MiB. And plain `go build` enables cgo, so Pebble links C zstd and allocates with `malloc`; the benchmarks and
the releases build without it.

The executable's share depends on the page cache, because the kernel maps whole folios: 23.7 MiB for a cgo build that the
linker has just written, 21 for a copy of it or once it is read from disk, and 19.5 without cgo.

| Change, on a just-linked cgo build with 4 cores | Gain alone | Cost |
|---|---|---|
| Flush, and empty the caches, when idle (c466dce) | 43.8 to 30.0 MiB | 40 to 60 ms of CPU after each catch-up, and a cold start of the next: p50 77-88 ms against 66-74 with no release at all |
| Allocate the document cache's tickets per shard, on first use | 0.5 MiB of heap | |
| No `promhttp`; no `net/http/pprof`; one gzip decoder (9c662e5) | 0.31, 0.28 and 0.10 MB of executable | Metrics are plain text only; no delta profiles |
| A 4 MiB heap ballast (618975c) | First sync 104-168 ms of CPU against 124-172; catch-up 69-82 against 68-95. No gain without cgo, where memtables are on the heap | 4 to 5 MiB more while busy, 0.1 when idle |

The release applies to a tablet, and to any node with at most 32 MiB on disk. A node that has served a session waits ten
times as long for it. One flush is not enough: Pebble keeps the obsolete memtable for reuse; see `replaceMemtables`.

Idle RSS in MiB of plain `serve` with 3,000 documents. Ranges are three runs, and the last row is the mean of 12 nodes.

| | No cgo | cgo, copied | cgo, just linked |
|---|---|---|---|
| After the first sync, 4 cores | 28.5-28.7 | 26.9-27.1 | 29.7 |
| The same with `GOMAXPROCS=32` | **30.2-30.4** | 28.5-28.9 | **31.3-31.7** |
| After offline edits and a catch-up, 4 cores | 27.6 | **30.7** | **34.5** |

With `--role tablet`, after a catch-up, it is 27.1-27.9 without cgo and **33.6-34.3** just linked. A busy node has 37 to
47 MiB. An idle one uses 3 to 4 ms of CPU in 10 s.

## Third round: after large documents

A tablet that had exchanged three pairs of 7 MB documents stayed large in a cgo build. glibc raises its `mmap` threshold to the
largest block that was freed, and keeps later blocks of that size in its heap. Idle RSS in MiB after each pair; 36 before the first.

| Build | RSS |
|---|---|
| cgo, two runs | 49, 57, 76; 51, 73, 75 |
| No cgo, as released | 41, 45, 47 |
| cgo, threshold fixed at 128 KiB | 43, 46, 48 |
| **cgo, threshold fixed at 1 MiB** with `mallopt`, for `--role tablet`; three runs | 43-45, 45-48, 45-51 |

A heap profile attributes 8 MiB of the rest to one buffer that Pebble allocated for a batch and still references.

## Fourth round: the peak of a catch-up

The limit is 56 MiB. Without cgo, as released, the peak was 59 MiB in the median and 67 at most. `bench storm` now reports it (`VmHWM`).

Of that, 30 MiB are the executable, which has grown to 34. A heap profile of an idle tablet explained the rest: **12 MiB of memtables, where 8 were expected.**
Pebble starts with memtables of 256 KiB, 512 KiB, 1 MiB and 2 MiB. It removes them from its queue by reslicing, so the array behind the slice keeps them alive
until the ninth rotation, which is several catch-ups later. With cgo they are freed explicitly. The collector then let the heap grow by half, memtables included.

`bench storm -scenario checkpoint+uniform -tablets 60 -rate 20`, without cgo, two alternating runs on an otherwise idle VM. Every leaf was verified.

| Each row adds to the previous | Peak RSS p50, MiB | Maximum, MiB | Tablet CPU, ms |
|---|---|---|---|
| Before | 59.9, 58.0 | 67.1, 66.7 | 232, 159 |
| Four more rotations, once, at an idle release (f55d82a6) | 53.9, 54.2 | 63.1, 61.6 | 181, 176 |
| The heap grows by a quarter (b2235440) | **50.4, 50.1** | **53.7, 54.2** | 166, 210 |

That host's noise hides the CPU. Variants that ran at once on the same cores show no cost of the first change (243 and 245 ms), and **7 to 8% for both**
(253 and 274; 244 and 262): a catch-up now collects about seven times instead of three. The limit was preferred, since the CPU target is far away in either case.

**The limit does not hold on a starved processor.** With ten runnable threads for each core, the median was 52-53 MiB and the maximum 56-60. The likely cause is that marking takes longer, and
what is allocated meanwhile counts as live. With as many first syncs as catch-ups on the idle VM, the maximum was 54 and 56.

These ran on the loaded machine, where the chosen design has a median of 52.5 to 53 MiB.

| Not kept | Result |
|---|---|
| No collection until the heap has grown by 14 MiB; by 11 | The first costs no CPU, but has a median of 54.5-55 and exceeds the limit in every run. The second has 53.4, and costs 5% more |
| Memtables of 2 MiB, with 14 MiB of growth | 53.9 MiB, at most 55.7, but 324 ms against 262 |
| One merge at a time | 1 MiB less in the median, and the same maximum |

Two wrong guesses: that the linker's dead-code elimination had been defeated since the first round, and that the catch-up's own buffers were large. They keep about 6 MiB alive, and the largest has about 1.

## Not done

- **glibc keeps 3 to 5 MiB of what Pebble frees,** which is the miss after a catch-up. `malloc_trim` alone returned about
  1 MiB. Together with a fixed `M_MMAP_THRESHOLD` it gave 30.1-31.0 MiB against 33.3-34.5, at equal CPU. The threshold
  is now fixed; `malloc_trim` is not called.
- **Setting glibc's options through the environment,** for which the process would have to execute itself again. Idle RSS over
  the four cases of `bench/cli`, just linked, one run each: 29.7-31.8 MiB by default, 29.7-31.0 with `MALLOC_ARENA_MAX=1`,
  30.9-32.0 with an `mmap` threshold of 128 KiB, 29.9-31.3 with both, and 29.9-31.3 with a threshold of 4 KiB. None reaches 30,
  because 23.5 MiB are file-backed. Only a build tag removes Pebble's C zstd, and `go.mod` cannot set one.
- Turning off heap sampling on a hub gained 0.1 MiB, within the noise.
- Dropping the executable's pages with `madvise` would lower the number and free nothing, so it was not tried.

The embedded library changes no runtime setting: those belong to the app.
