# Bug 303: a replicated index overrode a local one of the same name

**Found by** the tester model of the embedded API and the clients.

**Symptom.** After the upgrade, replacing a depot's partial index added a second one. A query that named it used the old filter and omitted rows. In Go, a hub's index could replace the app's.

**Cause.** Since the fixes of bugs 76 and 167 the new definition is local. The planner took whichever of the two ranked higher.

**Fix.** A local index hides the replicated one with its names. Deleting it shows that one again.

**Test.** `TestLocalIndexOverridesAReplicatedOneOfItsName`.

**Cost.** None.
