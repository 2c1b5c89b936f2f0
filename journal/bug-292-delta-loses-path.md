# Bug 292: a branch lost its older ids if the receiver had pruned the fork

**Found by** the tester model of recorded histories.

**Symptom.** With `revs_limit` 100, a tablet's five edits from generation 60 met a hub at 900. The hub kept 6 of the branch's 65 ids.

**Cause.** A delta carries the ids since its base, and the receiver did not check that a local path still continues them.

**Fix.** Such a delta does not apply, so the receiver requests the document. The first version of the check panicked on a truncated path, which `FuzzBlock` found.

**Test.** `TestBranchKeepsItsPathIfTheReceiverHasPrunedTheFork`.

**Cost.** One more round trip, and a whole transfer of each such document.
A catch-up of the LAN storm took 240 KB instead of 223, in three runs that include the other fixes of that day.
