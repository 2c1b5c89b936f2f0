# Bug 62: partitioned hubs gave an order or a tombstone to another crew

**Found by** the tester model of mixed fleets; the journal had admitted both.

**How it showed.** Both hubs created one id, and a depot carried the first order to the second hub: the first crew lost it for good. And a tablet that had changed crews
carried a tombstone to a hub that lacked the document, which gave it to the new crew with its body.

**Cause.** The second hub overruled the carried creation, and its restatement outranked the first hub's empty register. For the tombstone, the hub cannot tell a carrier from
the author of a mistyped document, whose deletion needs a substitute channel.

**Fix.** A hub that finds its own creation overruled by another hub unites the two. The union is no move, so a concurrent one supersedes it (seed 101003062).
Only a tombstone without content gets a substitute channel. That channel is marked as never assigned, and routes the document only until a real one is known.

**Tests.** The two-hub scenarios of `testdata/creations.txt`, and `TestCarriedTombstoneGivesTheNewCrewNothing`.

**Cost.** The deletion of a mistyped document with a body is refused, and must be discarded.

The substitute is also [unconfirmed](bug-163-migrated-tombstone-with-two-channels.md), so it permits no write once a real channel is known. The simulation now expects that refusal (seed 120001982).
During the partition the carrier's crew still receives the empty tombstone. That reveals only an id which one of its own devices holds, and it could create that id at this hub anyway.
