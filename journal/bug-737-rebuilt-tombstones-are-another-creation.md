# Bug 737: after damage, a wide deleted document goes to the quarantine

**Found by** seed 743003749 of the simulation, among the [fresh seeds](fresh-seeds-after-routing.md). It was not reproduced on real processes.

**How it shows.** Damage destroys both the record and the pointer of a deleted document that is stored per leaf. The rebuild keeps its tombstones.
The hub refuses their upload with "another document was created with the same id", and keeps it in the quarantine. A release merges it, and nothing is lost.

**Cause.** The record held the routing state, and the pointer the channels. The tombstones name none, so the rebuild derives a creation without channels, which matches no other.

**Open.** Letting such a creation match any other was rejected on paper: a client could then claim any document. No fix was built.

**Test.** `TestRebuildOfADeletedWideDocumentWithoutItsHeadIsNoOtherCreation`, an expected failure.
