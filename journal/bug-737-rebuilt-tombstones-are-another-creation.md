# Bug 737: after damage, a wide deleted document goes to the quarantine

**Found by** seed 743003749 of the simulation, among the [fresh seeds](fresh-seeds-after-routing.md).

**How it shows.** Damage destroys both the record and the pointer of a deleted document that is stored per leaf. The rebuild keeps its tombstones.
The hub refuses their upload with "another document was created with the same id", and keeps it in the quarantine. A release merges it, and nothing is lost.

**Cause.** The record held the routing state, and the pointer the channels. The tombstones name none, so the rebuild derives a creation without channels, which matches no other.

**Open.** Letting such a creation match any other was rejected on paper: a client could then claim any document. No fix was built.

**A live order.** The [promise check](promises-of-0.6.0.md) showed it once on real processes. A tester model repeated that by truncating a tablet's table, which held 200 orders with 20 losing tombstones each.
One of seven offsets cut through the parts of an order, destroyed its record and pointer, and left only tombstones. `isFalseDeletion` needs one of those two, so the rebuild takes the order for deleted.
The release then lists a false delete conflict, and the order stays live. Omitting such tombstones was not tried: they may be the only copy of an unsent deletion.

**Tests.** `TestRebuildOfADeletedWideDocumentWithoutItsHeadIsNoOtherCreation` and `TestRebuildOfAWideDocumentWithoutItsHeadAndLiveLeafIsNoOtherCreation`, expected failures.
