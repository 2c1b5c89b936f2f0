# Bug 320: a second creation of an id cancels a tablet's reassignment

**Found by** the simulation, seed 150027749 at b0630a3 and at a511353. It was not reproduced on real processes.

**Symptom.** A tablet removed a crew from an order's channels. That crew kept the order and received the new revision.

**Cause.** A depot had created the same id, and another tablet carried the two creations between it and the hub. The assignment that results outranks the
concurrent move. Which merge makes that assignment was not traced.

**Open.** No fix was tried. `TestOpenScenarios/second_creation_overrules_move` is expected to fail.
