# Bug 20: a flipped bit in an object was not corrected

**Found by** the tester model of the leads.

**Symptom.** The photo gave 500 even after `repair`, and every backup failed.

**Cause.** The repair examined the local file, which is only the reference.

**Fix.** It downloads the object, corrects the copy as it would a file, and uploads it as a new object. A quarantined reference gets the same attempt at its next read.

**Test.** `TestFlippedBitInAnObjectIsCorrected`.

**Cost.** A read that finds damage downloads the object once more, and needs space for it.
