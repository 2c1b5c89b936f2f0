# Bug 1090: a depot confirms an edit that the only hub has lost

**Found by** a tester model with `depot_confirms_lost_edit.py`, from the unexplained seeds of [bug 692](bug-692-leak-after-an-emptied-hub.md). It also occurs at f43f6a5e.

**How it shows.** On separate processes, with one hub:

1. A tablet uploads an edit directly to the hub. The order then leaves the channel. The tablet retains it, and the depot, which has only pulled it, drops it.
2. The hub is restored from its latest backup, which precedes the order.
3. The tablet syncs with the depot, before or after the hub's next backup. After that backup it drops the order.

No node has the edit then, and the tablet is caught up. If the tablet syncs with the hub in step 3, the hub regains the edit.

**Cause.** The depot's eviction marker outlives the hub's state that it describes, and two rules trust it.

- `isTransferCovered` acknowledges a push that the marker covers, and forwards nothing, even if only one hub has confirmed the marker.
- `encodeRemoval` reports a second copy once a backup covers the marker's sequence. A marker is never uploaded, so that proves nothing after a restore.

**Open.** Each option changes when nodes drop, and none was verified.

| Option | Problem |
|---|---|
| Only a marker with `FlagReplicated` covers a push | With one hub, each stale state that a tablet offers becomes a pending record, with its photos. A tablet that returns after the next backup can still drop first |
| The tablet drops only once this depot has acknowledged its push | It needs the first option, and the store knows only whether any upstream has acknowledged |
| The depot reports a second copy only after the hub has named one for this id, and forgets a marker whose state the hub lacks | This removes the cause. It needs a request for each such marker, and a tablet must repeat its upload when the depot has forgotten one |

**Test.** `TestDepotForwardsARetainedEditThatTheOnlyHubHasLost` is expected to fail.
