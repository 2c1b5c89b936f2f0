# Bug 114: failed sketches were repeated on short connections

**Found by** the tester model of the core, whose report and scripts are lost. This entry is reconstructed from the fix and its test; the report may have given it another of the numbers 112 to 118 and 121.

**Symptom.** After 100 deletions in each of 12 documents of 2,000 branches, a sync over 32 KB connections gave up.

**Cause.** Only the cached state recorded that its sketch had failed, and a tablet caches few such states.

**Fix.** The session's attempts and the checkpoint's reason decide too, and the retry then lists the leaves.

**Test.** `TestFailedSketchesAreNotRepeatedOnShortConnections`.

**Cost.** An interrupted retry may list the leaves where a sketch would have served.
