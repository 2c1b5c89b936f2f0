# Bug 71: clients never left a server whose disk hung

**Found by** the tester model of sync, with every `fsync` of a depot blocked. After 70 s its tablet was still connected with its edit pending, and `/_up` was 200.

**Cause.** Heartbeats wait for nothing, and no disk operation had a timeout.

**Fix.** A read, or an operation on the log, the manifest or the directory, that takes 20 s fails the engine, as a failed `fsync` does. Waiting writes get an error,
sessions end, and requests and `/_up` get 503 until the disk answers and the store has reopened. The timeout runs in steps of one second, so a pause of the process does not count.
With only two steps, seed 969 failed: its clock jumped twice within one `fsync`.

**Options that lost.** Timing the group commit would also count Pebble's write stalls, and reopening would abort the compaction that ends them.
Timing a table's or an attachment's `fsync` could keep a slow disk from ever finishing a large file. Failing the waiters without reopening would leave commits
that become durable after their callers have undone them in memory.

**Test.** `TestClientLeavesServerWithStalledDisk`. The simulation stalls `fsync` for up to a minute, and now accepts this one error from a process that it has stalled for 20 s.

**Cost.** A timer for each such operation. A stall of 20 s that would have ended by itself now costs a reopen, and the sessions.
