# Bug 232: a second hub returned a migrated order to its former crew

**Found by** the tester model of the fixes of bugs 169 and 217.

**Symptom.** While the hubs were partitioned, both crews edited a migrated tombstone, and the last crew deleted its edit. The other hub then routed the order to the former crew.

**Cause.** That hub compared the only live fork with its own rank, which was 0, and not with the sender's.

**Fix.** A fork below the merged rank routes nothing.

**Test.** `TestSecondHubKeepsAMigratedDocumentWithTheCrewThatDeletedItsLaterFork`. **Cost.** None.
