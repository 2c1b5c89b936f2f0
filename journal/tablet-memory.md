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

## Each change alone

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

Dropping the executable's pages with `madvise` would lower the number and free nothing, so it was not tried.

The embedded library changes no runtime setting: those belong to the app.
