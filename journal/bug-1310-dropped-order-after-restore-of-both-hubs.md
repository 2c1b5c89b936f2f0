# Bug 1310: a tablet lacks an order after a restore of both hubs

Open. A tester model found it with a random test of roaming tablets on separate processes, and reduced it to `1310_dropped_order_after_restore.py`.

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

## Options

None was built.

| Option | Objection |
|---|---|
| Offer every removal | A server requests each such offer, so a roaming tablet's catch-up pays a round trip for any reassigned order. A lagging hub would write each of them again, for all subscribers |
| A restored hub accepts no checkpoint | The depot that never saw the move still accepts its own |
| Hubs that were old together announce that, through the depots too. A subscriber then offers its eviction markers once to each upstream | Probably right, and free otherwise. It needs a stored marker on each node and a field of `Hello` |

## Test

`TestRestoreOfBothHubsReturnsADocumentThatWasDroppedElsewhere` is expected to fail.
