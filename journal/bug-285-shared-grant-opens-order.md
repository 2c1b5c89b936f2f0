# Bug 285: a shared grant of its creator opens an order to other writers

**Found by** the tester of the fix of bug 261, which caused it. **Open.**

**Symptom.** A crew that shared only a bulletin channel with the creator added a conflicting revision to the order. It could not read the order.

**Cause.** A hub makes a creator that has handed its order over offline a former holder, by adding the first of its channels to the history. Other crews may have that channel too.

**Why the fix of bug 261 stays.** Without it the creator's next edit is refused for good, in plain use. No code was tried for this bug.

**Test.** `TestSharedGrantOfACreatorOpensNoOrder` is expected to fail.
