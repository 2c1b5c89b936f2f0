# Bug 1310: a tablet lacks an order after a restore of both hubs

Fixed in part, by the second attempt. A tester model found it with a random test of roaming tablets on separate processes, and reduced it to `1310_dropped_order_after_restore.py`.

## How it shows

1. Both hubs are backed up. An order then leaves a tablet's crew.
2. The tablet syncs with one server. Two hubs have confirmed the removal, so it drops the order.
3. Both hubs are restored, which undoes the move.
4. The tablet syncs with another server: a hub that it last used before the backup, or a depot that never saw the move.

The sync succeeds and `caught_up` is true, but the order reads as missing. It returns when it changes, or when the tablet syncs with the server of step 2. No edit is lost.

It passes if the tablet returns to that server, and if only one hub loses a move that the other lacked: the order is then hidden, not dropped.

## Cause

The tablet's checkpoint with the second server precedes the backup, so it is still valid, and is past the order.
With one hub, the tablet [offers its removals to its other upstreams](residency.md#a-removal-that-a-restore-undoes), which then repeat the state.
`selectDigest` does that only for `IsRemovedBySingleCopy`.

## The fix

A hub that ends the recovery from a restore without a complete peer stores the time. `Hello` carries it in spare bits, and a node adopts it once it has pulled everything from a server that states it.
A subscriber that states an earlier time than its server deletes its checkpoint there, and pulls from the start. So the order returns in that sync, also through a depot whose hub is down by then.

- Bug 1540 cannot return: a server that only lags has no later time, and an overridden hub stores none.
- The pull happens once for each restore, not for each server. Otherwise a depot that lags later would return the orders that were dropped since.
- The deletion is recorded, so a broken connection keeps its progress.
- A server that adopts a time ends its continuous sessions, whose clients then see it.

**Cost.** Nothing until such a restore. Then `Hello` grows by 4 bytes, each subscriber compares its documents once, and the first sync of a new tablet takes one more round trip.
A restored hub whose intact peer is itself awaiting a witness also stores the time, which costs the same.

**Still open.**

- Tablets before 0.6.0 ignore the time.
- Replicas of a shard store none: a gateway would have to combine the times of its shards.
- Hubs that both start from volume snapshots or empty disks, or that are overridden, do not recover that way.

A depot that has been cut off since before the move cannot know of the move or the restore. The order returns once it has caught up.

## What a tester model tried

On separate processes, it found [bug 1900](bug-1900-hubs-keep-different-restore-times.md).
Ten random rounds of restoring both hubs under load, with chained depots, a lagging server and roaming tablets, showed no lost edit and no missing order. Wrong clocks were not run.

A tablet with 3,010 orders moved these bytes, TLS included. Later syncs took about 5.3 KB in every case, also when it alternated between the servers.

| First sync after a restore | dc4ce88c | With the fix |
|---|---|---|
| Of one hub of two, with any server | 5.3 to 5.4 KB | 5.3 to 5.4 KB |
| Of both hubs, with a hub | 13.5 KB | 13.5 KB |
| Of both hubs, with the depot, and then with a hub | 5.7 and 5.2 KB | 12.7 and 10.2 KB |

## The fix that was reverted

Commit 87059428 has it. It caused [bug 1540](bug-1540-stale-upstream-returns-a-dropped-order.md), which takes only a partition, whereas this bug takes the restore of every hub.
A lagging server cannot tell that it lags, so only a server that knows of a restore may dispute a removal. That is the last option below.

A subscriber offers the removals that two hubs have confirmed too, once to each other upstream, with `ReplicatedRemovalDigest`. That digest tells the server that there is no state to request.
A hub that holds the document in the subscribed channels repeats it in its feed, and requests the offer. The client then requests the state, so the same sync returns it.
A depot first asks its own upstream, as with one hub, so a stale depot does not undo a valid drop.
A client without a checkpoint on that server sends no such offers, because its pull covers every state. So the first contact does not grow with the tablet's age.

| Other option | Objection |
|---|---|
| Offer every removal with digest 0 | A server requests each such offer, so a roaming tablet's catch-up pays a round trip for any reassigned order |
| A restored hub accepts no checkpoint | The depot that never saw the move still accepts its own |
| Hubs that were old together announce that, through the depots too | It needs a stored marker on each node and a field of `Hello`, and hubs that detect the restore |

A first version recognized the hub's request by its index in the page. It never matched the request in the test, so the client now decides by the removal that it reads.
The digest was 1 at first, which several tests use for an arbitrary state.

### Its cost

One run before and 50 after of `TestReplicatedRemovalsCostNoRoundTripAtAnotherUpstream`, with 50 reassigned orders. Every sync takes two round trips, before and after.

| Bytes of a sync | Before | After |
|---|---|---|
| The catch-up that drops them | 3,596 | 3,586 to 3,732 |
| The next one, with the same hub | 461 | 461 |
| The first one with the other hub | 478 | 1,447 to 1,457 |
| The next one | 472 | 472 to 482 |

### What it left open

- Through a depot that never saw the move, the order returns once that depot's upstream has answered. A one-shot sync can end before that, and report `caught_up`.
- A tablet before 0.6.0 sends no such offers, so it still lacks the order.
- A hub that alone has lost the move, and serves without its peer, returns the order until it has caught up. It already did that for a tablet whose checkpoint the restore had voided.

## Tests

`TestRestoreOfBothHubsReturnsADocumentThatWasDroppedElsewhere`, `TestRestoreOfBothHubsReturnsADocumentThroughADepotThatMissedTheMove`, `TestSyncIsNotCaughtUpWhileADepotDisputesARemoval`,
`TestStaleDepotReturnsNoDocumentThatWasDroppedAfterARestore` and `TestOverriddenHubReturnsNoDroppedDocument`. `TestRestoreOfBothHubsReturnsADroppedDocumentToAnOldTablet` is expected to fail.
