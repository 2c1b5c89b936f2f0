# Bug 217: a second hub took an adopted channel for a move

**Found by** the tester model of the fix of bug 15, which caused it.

**Symptom.** A former crew uploaded its deletion of an order that was migrated and then deleted. The other hub routed the order to both crews, and the former one read the new crew's edit.

**Cause.** In a deleted document without an assignment, every new channel counted as the move of an old node.

**Fix.** A channel that the sender has marked as never assigned does not count. The same merge also restated the channels of a migrated tombstone, which excluded every later holder,
so that the last crew's edit reached nobody. It now routes nothing while all channels are adopted.

**Tests.** `TestSecondHubTakesAnAdoptedChannelForNoMove`, `TestSecondHubKeepsAMigratedTombstoneOpenToItsLastHolder`. **Cost.** None.
