# Bug 1267: a depot's creation absorbs a move of 0.4.0

**Found by** seed 20509 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md). It needs no lost disk.

**How it shows.** A tablet has moved an order under 0.4.0, and pushes it to a depot that has meanwhile created that id in the target channel. The hub keeps the first channel, whose crew gets the later bodies.

**Cause.** The depot issued the move with its own creation's channels as the source, so on the hub it continued nothing.

**Fix.** A migrated move to the channels of a provisional creation stays migrated, and so follows either creation. After any other assignment it gets a source, as in [bug 1312](bug-1312-hub-refuses-an-unchanged-move.md).

**Test.** `TestMigratedMoveHoldsThroughADepotsCreationInItsTarget`.
