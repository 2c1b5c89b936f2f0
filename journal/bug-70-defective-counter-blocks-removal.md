# Bug 70: after a defective counter, a device kept a document outside its channels

**Found by** simulation seeds 740964, 75405313 and 92200918.

**How it showed.** A tablet that had lost a channel's grant kept one of its orders for good, visible or hidden, and reported that it was caught up.

**Cause.** Without a grant, a device gets a removal only if the server proves that it has the device's edits. An inflated counter proves nothing, and the
revision tree proves them only until they are pruned. The server then answered as for an absent document.

**Fix.** Fingerprints count as proof too. Without any proof, the server echoes the device's version vector with each unproven counter made invalid. As for every
other removal, the device's guard gives the affected leaves a new dot, uploads them, and drops the document at the next removal.

**Tests.** `TestInflatedCounterDoesNotBlockTheRemovalOfAPrunedLeaf`. The three seeds have other schedules by now. With the defective device and lost grants forced into
3,000 seeds, two showed this bug before the fix and none after; the runs also differ in the counters of [bug 22](bug-22-defective-device-erases-edit.md).
`TestInflatedCounterRemovesNoEditAfterLostGrant` required an empty answer. It now applies the answer, and requires that the unsent edit stays.

**Cost.** Without a fingerprint, the uploaded leaf becomes a conflict.

**Left.** If no former grant admits that upload, the device keeps the document and lists it as refused until it is discarded.
The server has no evidence that it has the leaf, and the device no right to write it, so dropping could lose an edit and accepting would bypass a revocation.
`TestDeviceWithoutAnyGrantDropsALeafThatAnInflatedCounterCovers` is expected to fail.

**In 0.5.0,** [ids outrank counters](ids-outrank-counters.md), which closes what was left.
