# Intermittent test failures

## Problem

CI refused four submissions in a row, each for one test that passes on most runs. Its host at times takes over half of the processor time.
[landing-the-routing-work.md](landing-the-routing-work.md) has the refusals.

## Causes in tests

| Test | Cause | Change | Seen to fail |
|---|---|---|---|
| `TestLargeRequestsShareOneMemoryBudget` | One deadline of a minute covered the stalled connection and three large requests beside it. The server's stall timeout, also a minute, would have been next | The deadline starts with each read and write, and the test's server has a stall timeout of an hour | In CI |
| The same | It went on once the stalled request exceeded the budget. That request's reservation could still grow, and be refused in place of the next one's | It waits for the whole reservation | No |
| 33 bubbles in 17 files | They called `synctest.Test`, which [can crash the race detector](simulation.md#a-crash-of-the-race-detector) | `bubbletest.Run`. The linter refuses the former | No |
| `TestStalledClientsAreDisconnected` | Its ordinary requests have a stall timeout of 2 s, and competed with 120 parallel tests | It runs alone | No |
| `TestWriteWithAQuorumSurvivesTheLossOfItsHub` | The 5 s of the first quorum included the first connection of each link | A document crosses the fleet first | No |
| The load balancer of `test/interop` | A data race on `serverURL` | An atomic pointer | Only with `-race`, which CI does not use there |

Every `go test` of a Makefile target that CI runs, except fuzzing, now has the timeout of `make test`, 30 minutes, instead of 10 or 12.
