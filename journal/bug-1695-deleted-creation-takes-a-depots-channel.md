# Bug 1695: a deleted creation takes the channel of an unlisted depot

**Found by** seed 941001313 of the simulation, with restricted access and a depot forced in every seed, and mostly one hub. The other 1,499 seeds of that search passed.

**How it shows.** A tablet that may write `*` creates an order in `a`, and deletes it before it syncs. A depot that is not its forwarder, and may write only `b` and `c`, forwards it.
The hub creates the deleted order in `b`, so that crew gets the tombstone and holds the id. The push should wait in the quarantine until the tablet reaches a hub.

**Cause.** Admission creates a deleted document in one of the sender's own channels if the sender may not write the requested one, which it takes for mistyped.
For such a record the hub admits with the grants that the author and the depot share, so a valid channel looks mistyped.

**Fix.** `judgePushOnce` already makes a dry run with the author's own grants. If that creates the document in a requested channel, the shared grants may substitute none.
The record then waits in the quarantine, like that of an order which is not deleted, until the tablet reaches a hub or a forwarder.

**Rejected by reasoning.**

| Option | Why not |
|---|---|
| No substitution under shared grants | It would quarantine each deleted order whose channel really is mistyped |
| The shared grants must give the same channels as the author's | For a mistyped channel the two may pick different substitutes, and either is the author's own |
| No substitution if the author's grants give the last requested channel | It misses a valid creation that a mistyped move follows |

**Tests.** `TestDeletedCreationKeepsItsChannelThroughAnUnlistedDepot` and `TestDeletedCreationWithAMistypedChannelPassesAnUnlistedDepot`. The seed needs a changed configuration, so it is not in `failed_seeds`.

A tester model uploaded 10 histories of deleted creations through an unlisted depot, on separate processes, with tablets of 0.5.0 and 0.6.0. No valid channel was substituted. Before the fix, four of the histories showed the bug.
A deleted order that has also been in a channel of the depot can end in that channel, instead of its last one, as before: [bug 2021](bug-2021-deleted-creation-ends-in-an-intermediate-channel.md).
