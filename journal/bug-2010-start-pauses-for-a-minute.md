# Bug 2010: `serve --exit-on-stdin-close` could pause for a minute at its start

**Found** by a developer model. The cause is inferred: it was reproduced in a small Go program, but not in `coppice`.

**How it showed.** One of six `lan` storms took 61.9 s instead of 2 s to start its 302 processes. Earlier, one of 4,100 hub starts took 60 s.

**Probable cause.** A race in the runtime of Go 1.26.8. `reentersyscall` checks `gcwaiting` before it marks the goroutine as in a system call, and `stopTheWorldWithSema` looks for such goroutines only once.
A goroutine between those two steps keeps its processor. Only `sysmon` can take that, and during the pause it sleeps until the next timer, or for 60 s at a time.
`serve` started a read of standard input, which never returns, before it had any timer. A tablet then stops the world at once, in `runtime.GOMAXPROCS`, and a hub at its first garbage collection.

| Experiment, on four busy cores | Result |
|---|---|
| A Go program that repeatedly starts a read of a pipe together with `runtime.GOMAXPROCS` | 3 of 20 runs stalled. The dump showed "stopping the world". One more stall, left to end, took 120.02 s |
| The same with a pending timer of 100 ms | None of 40 runs stalled. The pauses took about 100 ms |
| 35,845 starts of a tablet with the flag, each ending at an unreadable data directory or an invalid address | No stall |
| 6 starts of the `lan` fleet with 200 tablets, and 224 of two hubs without the flag | No stall |

**Fix.** The read starts once the node is open. The store's clock check then has a timer every second, which bounds such a pause. Opening a node never observed the context, so the node ends no later than before.

**Test.** `TestServeReadsStdinOnlyAfterNodeIsOpen` checks that order. It does not cause the race.
