# Bug 1352: `coppice devices` got 503 on every hub of a sharded fleet

**Found by** a tester model with `devices_on_sharded_hub.py`, in a fleet without any fault.

**Cause.** The request was routed to shard 0, but its handler opened the database's own name, which no hub stores. The console has a route of its own, and only that was tested.

**Fix.** The handler opens the shard that serves the request.

**Test.** `TestEveryShardedHubListsTheDevices`.
