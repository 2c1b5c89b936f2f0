# Bug 113: a full tablet repeated a wrong roaming hint

**Found by** the tester model of the core, whose report and scripts are lost. This entry is reconstructed from the fix and its test; the report may have given it another of the numbers 112 to 118 and 121.

**Symptom.** The sync failed with "the states that the server skipped differ from this node's".

**Cause.** The hint is removed from a stored list, which a full disk cannot update.

**Fix.** The client also remembers the wrong hint in memory, until a session settles.

**Test.** `TestFullTabletDoesNotRepeatAWrongHint`.

**Cost.** While the disk is full, each sync tries the hint once.
