# Bug 1152: a sync used another server than the continuous session

**Found by** a developer model, while tracing [the overload of the fault test](overloaded-fault-test.md).

**How it showed.** A continuous session stays on its second upstream for minutes after a failover, but `_sync` started with the first. Where that one lagged, the node brought it edits
that follow moves which it lacked. They went to the quarantine, and the sync failed. That probably explains seven failures in a row of a tablet that has only hubs; its continuous session was not logged.

**Fix.** A sync starts with the server of the continuous session, if that holds every channel.

**Test.** `TestSyncStartsWithTheServerOfTheContinuousSession`.
