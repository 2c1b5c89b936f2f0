# Bug 196: a deletion vanished if a resolution had written the identical tombstone

**Found by** the tester model of client histories.

**Symptom.** A former crew deleted an order whose leaf the hub had meanwhile discarded in a resolution. The order stayed live, and no node listed a delete conflict.

**Cause.** `listConcurrentDeletions` judged the stored tombstones by their dots, and the sender's by their ids. So the result depended on which side merged first.

**Fix.** A tombstone of the sender is also concurrent if the stored state covers none of its dots.

**Test.** The scenario "A former crew deletes its leaf" of `testdata/deletions.txt`. **Cost.** A second, identical deletion reopens a resolved delete conflict in both orders.
