# Bug 283: a former crew took an order back by computing the id of its move

**Found by** a review of the fixes of bugs 257 and 270, which caused it. The tester model of a narrower rule showed it on real processes.

**Cause.** Both took a path through the only live leaf as proof that the sender had been given that leaf. A dispatcher's move changes only the channels, so the former crew can compute its id.

**Fix.** Both rules are removed.

**Tests.** `TestFormerCrewCannotCorrectAServersMove`, `TestFormerCrewCannotCorrectAnotherClientsMove`, `TestFormerCrewCannotTakeAnOrderBackThroughItsDepot`. **Cost.** Bugs 257 and 270 are open again.
