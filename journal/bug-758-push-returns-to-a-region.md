# Bug 758: a PouchDB push that returned to a region never resent what the other had lost

**Found** by a tester model. A live push goes to the second region while the first is down. The second loses its disk, and the push returns. Its next checkpoint claims the lost edit, which then stays on the device for good.

**Cause.** All hubs of a sharded fleet have one `uuid`, so a push has one checkpoint id in both regions. A region ends a running push only if it has no checkpoint of it (`checkPushStart`).

**Fix.** A region's checkpoints of pushes are also bound to the incarnations of the other region. Every 5 s a replica asks its peer for that id, and durably counts the changes (`followPeerIncarnations`).
Once the replaced or restored replica serves, the push finds no checkpoint, gets 412 at its next write, and compares all documents. An outage or a restart changes nothing. `instance_start_time` and the checkpoints of pulls stay.
The change can fall between a push's read and its write, once for each shard. So the write of a missing checkpoint is refused too if no read has found it missing.

| Other option | Why not |
|---|---|
| Follow the `ReplicaID` in the peer's `Hello` | Built first (54b719ef). It needs no request, but a restore from a backup keeps that id, and the test failed |
| Refuse a new session's first checkpoint that follows only one read | A session with nothing to send reads twice and does not write. Its later write and that of a returning session are the same requests, so every live push that starts idle would fail |
| Ask the other region whether its checkpoint is ahead | It has none after its loss |
| A `uuid` for each region | PouchDB names the checkpoints of pulls after it too, so every failover would repeat whole feeds |

**Cost.** One small request for each replica every 5 s. The move, restore or torn log of a replica makes the pushes of both regions compare all documents, instead of those of one. A live push without `retry` ends then.

**Left.** These follow from the code. Until the lost replica is replaced, only the device has the edit. An idle push resends nothing (bug 132), and a snapshot that its hub does not detect keeps its incarnation (bug 34).
A loss goes unnoticed if it precedes a new replica's first request.

**Test.** `TestPouchDBPushRestartsAfterALossInTheRegionThatItHasLeft`. It replaces a test that expected 412 for every return, also without a loss. With PouchDB 9.0.0 and real hubs, the lost order got 404 before the fix and 200 after it.

**Unsharded hubs** had a narrower form: a refused read stayed counted, so the next push that failed over was accepted. [Bug 909](bug-909-two-pouchdb-pushes.md) fixed that.
