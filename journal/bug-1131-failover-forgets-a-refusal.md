# Bug 1131: a failover to a cut-off depot forgets a refusal

**Found** by a tester model (`refusal_on_continuous_link.py`), on real processes. f43f6a5e has it, and 0.5.0 does not.

A tablet lists a move as refused, and the hub has it in the quarantine. The tablet then reaches only a depot that lacks its channel and is cut off from the hubs.
Within half a second the order is no longer refused or pending. [status.md](../docs/status.md#pending-edits) promises that a failover does not change `pending_edits`.
The tablet and the quarantine keep the edit.

**Cause.** That depot acknowledges what it only forwards, and the status has the refusals of the newest record of the ledger (`Ledger.GetNewest`).

**Fix.** While the newest record is that of a foreign depot, the status also has the refusals of the records before it, for documents that have not changed since.
A listed forwarder may get such an edit accepted, so a refusal ends when that depot's report shows that the hubs hold the state. A foreign depot now sends tablets of 0.6.0 the reports that on-demand tablets get.
Their exclusions name only documents that the tablet may hold or has pushed.

Ignoring the foreign record instead was rejected on paper: the new edits that this depot has acknowledged would be pending too.

**Cost.** A report in each acknowledgement from a foreign depot. With one of two hubs down, the refusal of an edit that the other has accepted stays until the tablet reaches a hub or its own depot.

**Tests.** `TestFailoverToACutOffForeignDepotKeepsARefusal` and `TestRefusalEndsWhenTheHubsConfirmAForeignDepotsUpload`. [Bug 1130](bug-1130-foreign-depot-hides-a-refusal.md) is the case in which the refusing depot is still reachable.

A tester model restarted the depot and the tablet, and added a second foreign depot, with one hub and with two. The refusals stayed until their release.
