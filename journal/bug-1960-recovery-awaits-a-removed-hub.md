# Bug 1960: a replica's recovery awaits a removed hub

**Found by** a tester model, on four hubs, while it tested the fix of [bug 1840](bug-1840-handover-to-a-removed-hub.md).

**How it shows.** A hub gets an empty disk and starts to recover a shard. Its source is cut off, is removed by force, and returns.
Both regions then answer 503 for the shard: in three of three runs, and in as many at dc4ce88c. With the disk kept, or without the removal, they serve. After `coppice override-recovery`, both listed every order.
The steps of bug 1840 also show it in over half of the runs if the shard has never held a document, for at least 100 s. With earlier documents, eight of eight runs served within 8 s.

**Cause.** By reading and by `coppice shard list`: the slot names the removed hub until its successor is ready. So `updateReplicaLink` keeps that hub as the recovering replica's only peer, and it serves no session.
The successor recovers from that replica, and awaits its peer too.

**Open.** No fix was tried. `TestRecoveryEndsAfterTheRemovalOfItsSource` is expected to fail.
