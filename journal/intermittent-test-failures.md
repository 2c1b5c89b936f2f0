# Intermittent test failures

## Problem

CI refused four submissions in a row, each for one test that passes on most runs. Its host at times takes over half of the processor time.
[landing-the-routing-work.md](landing-the-routing-work.md) has the refusals.

## Causes in tests

| Test | Cause | Change | Seen to fail |
|---|---|---|---|
| `TestLargeRequestsShareOneMemoryBudget` | One deadline of a minute covered the stalled connection and three large requests beside it. The server's stall timeout, also a minute, would have been next | The deadline starts with each read and write, and the test's server has a stall timeout of an hour | In CI |
| The same | It went on once the stalled request exceeded the budget. That request's reservation could still grow, and be refused in place of the next one's | It waits for the whole reservation | No |
| `TestConcurrentEditorsEndWithOneLeafAndNoFurtherRevision` | `setMember` read the parent and the members in two views. A sync between them made the edit delete a member | One view | 8 times in six loaded processes; then 0 of 181 |
| `TestClientThatKeepsSendingGetsTheErrorResponse` | It sent 32 MiB within the server's 3 s | 2 MiB through a small buffer. It still fails if the server does not read | 2 of 8 with pauses |
| 33 bubbles in 17 files | They called `synctest.Test`, which [can crash the race detector](simulation.md#a-crash-of-the-race-detector) | `bubbletest.Run`. The linter refuses the former | No |
| `TestStalledClientsAreDisconnected` | Its ordinary requests have a stall timeout of 2 s, and competed with 120 parallel tests | It runs alone | No |
| `TestWriteWithAQuorumSurvivesTheLossOfItsHub` | The 5 s of the first quorum included the first connection of each link | A document crosses the fleet first | No |
| The load balancer of `test/interop` | A data race on `serverURL` | An atomic pointer | Only with `-race`, which CI does not use there |

Every `go test` of a Makefile target that CI runs, except fuzzing, now has the timeout of `make test`, 30 minutes, instead of 10 or 12.
The upgrade from 0.5.0 took 722 s under load.

One failure was the product's: [bug 1070](bug-1070-sync-abandons-a-download.md).

## What did not fail

The load average was 150 to 460 on 32 cores.

- The packages with real time or processes, once under the race detector, mostly on 8 shared cores. `test/interop` and the upgrades from 0.3.0 to 0.5.0 ran once, without it.
- `test/e2e`, `test/security` and most smaller packages with sockets again, while the whole process tree was stopped for 0.1 to 1.5 s every few seconds.
- Without the detector, about 13,000 runs of single tests of `internal/node`, 3,400 of `test/simulation` and 29,000 of `internal/store`, short tests more often, and 12 whole runs of `internal/store`.
  **The one earlier failure of `internal/store` did not recur, and its cause remains unknown.**
  A later one, in `TestSalvageThatLosesALiveLeafDiscardsNoAncestorOfIt`, came from a sketch that did not decode, which depends on random writer ids. It did not recur in 2,000 runs.
  The tests of salvage now repeat such a copy, as a session does.

Repeating a suspected test found more than whole runs did: two of those missed the race in `setMember`, and one the storm's.

## Left

- `bench/storm` took 1,309 of its 1,800 s on the shared cores. Its ten storms run in turn.
- The quorum test, the token of 40 s in `test/security` and the outage of 10 s in `TestUpgradeUnderLoad` still depend on real time.
