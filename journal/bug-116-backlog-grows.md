# Bug 116: interruptions grew a full backlog of downloads

**Found by** the tester model of the core, whose report and scripts are lost. This entry is reconstructed from the fix and its test; the report may have given it another of the numbers 112 to 118 and 121.

**Symptom.** With a limit of 16 queued downloads, the checkpoint listed 291. At the default limit, it could reach the count that ends sessions.

**Cause.** Every session gets a window of pages unasked, and the checkpoint passed them all.

**Fix.** The checkpoint stays while the backlog is full.

**Test.** `TestInterruptionsDoNotGrowAFullBacklog`.

**Cost.** Those pages are sent again after an interruption.
