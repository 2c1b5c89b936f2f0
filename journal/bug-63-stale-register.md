# Bug 63: an upgrade from 0.2.0 returned orders to former crews

**Found by** the tester model of mixed fleets.

**How it showed.** An upgraded node assigned an order, and a 0.2.0 hub moved it on. In the next conflict or deletion, upgraded nodes gave it to the former crew. A tablet that was
upgraded with an unsent handover lost it to a concurrent edit.

**Cause.** 0.2.0 does not write the register, and a channel without an entry can be either its later move or the channel of the creation.

**Fix.** Each assignment marks the channels that have no entry, so a channel with neither came later (`internal/revtree/unrecorded.go`). `CurrentChannels` routes by it, which needs no
write, so a node that only pulls agrees. A node with an unsent move records it before it joins its upstream's edit. Every merge marks what it has not accepted.

Registers of 0.3.0 have no marks. If such a state has channels without an entry that no live leaf names together, the migration of a hub that has routed it by all leaves assigns every channel that may be current.

**Tests.** The scenarios of `testdata/other_writers.txt` from "An old hub moves a dispatched document" on, and `TestMigrationTakesNoConflictFromACrewThatMayHoldIt`.

**Attempts that failed.** Taking every channel without an entry for a move: the stale leaf of the most common conflict names the creation's channel. Leaving a deleted second
creation's channel unmarked routed the tombstone to it (model seed 8882).

**Cost.** About 10 bytes for a reassigned document.

**Left.** A conflict that a 0.2.0 server has joined goes to both crews, as on that server: nothing tells whether the holder or a former one moved the leaf.
A hub that is already at 0.3.0 has lost the evidence, and keeps its routing.
The scenario `old_server_joined_conflict` is expected to fail: no node has recorded which of the two leaves is the move.
