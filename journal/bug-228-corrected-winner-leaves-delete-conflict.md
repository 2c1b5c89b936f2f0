# Bug 228: a corrected resolution left a false delete conflict

**Found by** the tester model of the fix of bug 192. Its first version had hidden this bug of 0.3.0, and the narrower second one brought it back.

**Symptom.** A moved order had the former crew's stale leaf as its winner. The new crew's stock device extended that leaf and deleted the other.
The new winner was refused once and then corrected. The order was listed with a delete conflict.

**Cause.** `checkLastLeaf` let the tombstone pass because a live leaf remained. That leaf was outside the current channels, so the tombstone counted as a cancellation.

**Fix.** Only a live leaf within the current channels lets the tombstone pass.

**Test.** `TestStaleLeafDoesNotReleaseTheTombstoneOfAnInvalidWinner`.

**Cost.** While its sender has an invalid live revision, a real deletion also waits if only stale leaves would remain. It gets that revision's error.
