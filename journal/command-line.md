# The command line and the Go API on large inputs

Input: 100,000 work orders, 203 MB of JSON Lines (`go run ./bench/cli`). The machine was shared, so compare only
within a row.

## First measurement

| Command | Time | Bound by |
|---|---|---|
| `version`, `get`, `status` | 17 to 24 ms | Process start |
| `import` | 3.8 to 6.2 s | The client: 3.6 s of user time, nearly all on one core, while the server used 1.9 cores |
| `export` | 2.1 to 2.2 s | The server: `curl` of `_all_docs` takes 1.6 s |
| `check` | 8.5 s | One core reading records in id order, which is random in the key layout |

## Changes

Old and new alternated three times, client and server sharing 8 cores.

| Change | Before | After |
|---|---|---|
| `import` parses 256 KiB chunks in parallel and visits them in order | 3.98, 3.44, 4.46 s | 2.89, 3.37, 2.68 s; client CPU rises from 3.1 to 3.8 s |
| `check` uses the hub's 1 GiB block cache instead of the depot's 64 MiB | 6.69, 7.10, 7.03 s | 5.08, 4.92, 4.52 s; no gain once the data exceeds the cache |

`import` parses a file twice, so that an invalid line changes nothing. Without that pass, a file with a bad last line
would leave a partial import that cannot simply be repeated: lines without `_id` would be duplicated.

A test of the line limit took 48 s and exposed a quadratic case. `bufio.ScanLines` searches a partial line from its
start after every read, and the byte-order-mark transcoder returns 4 KiB per read. Remembering the searched length
made it linear.

The line scanner and its parallel parser were later replaced; see [import.md](import.md).

## The Go API

`go test -run xxx -bench . .`, with the tablet's 1 MiB block cache:

| | 3,000 documents | 50,000 |
|---|---|---|
| `Get` | 38 µs | 46 µs |
| `Put` (one fsync) | 1.1 ms | 1.1 ms |
| `Write`, per document | 79 µs | 79 µs |
| `Documents`, per document | 38 µs | 40 µs |
| `Changes`, per entry | 0.6 µs | 0.6 µs |

Nothing grows with the database. `Documents` costs one `Get` per document, because records are stored by channel and
sequence and not by id. `Options.CacheBytes` lets an app spend memory on that.

## Node processes in tests

- **Ports.** A killed node must come back on its address, and a port from `:0` can be taken by any outgoing connection
  meanwhile. Passing the child a listening socket would queue connections while it is dead, which no real crash does.
  The parent instead holds the port bound but not listening.
- **Orphans.** A node exits when its standard input closes, which works everywhere but not while it is paused. On Linux
  it also has a parent-death signal.
- **Fleet size.** The catch-up matrix first ran as 18 fleets and took 35 s, waiting for the fsyncs of 72 processes. Two
  fleets with nine tablets each run the same cases in 17 s, because their edits share group commits.
