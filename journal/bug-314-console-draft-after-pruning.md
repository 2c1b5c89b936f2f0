# Bug 314: after pruning, the console's unedited draft overwrote newer edits

**Found by** the tester model of the embedded API and the clients, as a lead.

**Symptom.** The chosen leaf had over `revs_limit` edits while its draft was open. After Accept changes, Resolve wrote the old body on the winner.

**Cause.** A draft took the new body only if the tree still linked the two revisions.

**Fix.** Otherwise an unedited draft is closed, and the operator chooses again.

**Test.** `TestConsoleResolution`, the case of the pruned leaf.

**Cost.** None.
