# Bug 183: the checkpoints of ad hoc filters never expired

**Found by** a developer model, from a lead.

**Symptom.** Each distinct filter left a checkpoint on the receiver for good.

**Cause.** Nothing deleted them.

**Fix.** The checkpoint of an ad hoc session expires after 90 days without use. The first such session of a day deletes the expired ones.

**Test.** `TestCheckpointsOfUnusedFiltersExpire`.

**Cost.** One scan of the checkpoints a day, and a reconciliation after 90 days. Checkpoints that an earlier release wrote have no date, and stay.
