# Bug 266: deleting the only peer from `peers` had no effect

**Found by** the tester model of the operator's tools.

**Symptom.** A restored hub kept waiting for its lost peer, so depots kept a lost admin.

**Cause.** A stored link outlasts its configuration, as documented, and the step in the security manual omitted that.

**Fix.** Only the manual changed: the step now includes `DELETE /{db}/_link`. Removing the link for an empty list would also remove one that was set through the API. There is no test, and the reproduction still follows the old step.
