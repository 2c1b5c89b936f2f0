# Bug 1695: a deleted creation takes the channel of an unlisted depot

**Found by** seed 941001313 of the simulation, with restricted access and a depot forced in every seed, and mostly one hub. The other 1,499 seeds of that search passed. **Open.**

**How it shows.** A tablet that may write `*` creates an order in `a`, and deletes it before it syncs. A depot that is not its forwarder, and may write only `b` and `c`, forwards it.
The hub creates the deleted order in `b`, so that crew gets the tombstone and holds the id. The push should wait in the quarantine until the tablet reaches a hub.

**Cause.** Admission creates a deleted document in one of the sender's own channels if the sender may not write the requested one, which it takes for mistyped.
For such a record the hub admits with the grants that the author and the depot share, so a valid channel looks mistyped.

**Not tried.** `judgePushOnce` could keep a record pending if the author's own grants would create the document in other channels. `pushEffect` compares no channels yet.
Disabling the substitution for shared grants would instead quarantine each deleted order whose channel really is mistyped.

**Test.** `TestDeletedCreationKeepsItsChannelThroughAnUnlistedDepot` is expected to fail.
