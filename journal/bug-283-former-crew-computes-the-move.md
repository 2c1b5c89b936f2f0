# Bug 283: a former crew took an order back by computing the id of its move

**Found by** a review of the fixes of bugs 257 and 270, which caused it. It was shown in the store's tests, not on real processes.

**Cause.** Both took a path through the only live leaf as proof that the sender had been given that leaf. A dispatcher's move changes only the channels, so the former crew can compute its id.

**Fix.** The rule for depots is removed, which reopens bug 257. A device's correction applies only after a device's handover.

**Tests.** `TestFormerCrewCannotCorrectAServersMove`, `TestFormerCrewCannotTakeAnOrderBackThroughItsDepot`. **Cost.** Bug 257.
