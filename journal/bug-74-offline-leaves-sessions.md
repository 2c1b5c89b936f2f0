# Bug 74: `SetOnline(false)` returned while sessions ran, and kept connections

**Found by** the audit of intermittent tests, the tester model of the app's API, and the tester model who tried other systems' bug reports. An edit made after
`SetOnline(false)` could still be uploaded, which failed three tests of `internal/node` now and then. A pooled connection stayed open, and after a change of
networks the next download used it and failed after 20 s.

**Cause.** `SetOnline(false)` only cancelled a context. Idle connections were closed only by `SetOnline(true)` on a node that was online.

**Fix.** The supervisor tracks all online work, of earlier online periods too, and `SetOnline(false)` waits for it and for the status to record the
disconnection. Every call closes the idle connections.

**Tests.** `TestGoingOfflineWaitsForWork`, `TestDownloadAfterGoingOfflineUsesNewConnection`.

A fourth intermittent test, `TestPendingEditsAfterUpstreamLosesData`, copied the hub's disk before a lazily saved checkpoint was synced. It now waits first;
its expected counts are unchanged.

**Cost.** `SetOnline(false)` blocks until the sessions have closed. No attempt failed.
