# Bug 244: depots kept an admin that a hub on a copy had lost

**Found by** the tester model of the operator's tools. It is [bug 102](bug-102-depots-keep-lost-users.md) for a directory copy, a volume snapshot and an empty disk.

**Symptom.** The hub did not list the user and refused to remove it, and the depot still accepted it as an admin.

**Cause.** A hub asked for the depots' users only after a loss that it had recorded.

**Fix.** Each version of a user names the hub that wrote it. After every start, the hub asks each depot once for its own versions. One that it lacks is lost, and is superseded
as after a restore, once the peers have delivered. Asking for all versions was rejected: after a plain restart, a hub would remove a user that is still on its way from a third hub.
A depot with a password is not asked, because it also reaches an empty hub that has not yet heard of its peer.

**Test.** `TestHubOnASnapshotSupersedesOnlyTheUsersThatItWrote`, and `TestHubAsksADepotForTheUsersThatItWrote` for the endpoint.

**Cost.** After a hub's start, one more request from each depot, and one for every further 64 users.

**Left,** as part of bug 142. Versions that 0.3.0 or earlier wrote, or a hub of another name, and any on a hub without peers that holds another hub's key.
