# Bug 1131: a failover to a cut-off depot forgets a refusal

**Found** by a tester model (`refusal_on_continuous_link.py`), on real processes. It is open. f43f6a5e has it, and 0.5.0 does not.

A tablet lists a move as refused, and the hub has it in the quarantine. The tablet then reaches only a depot that lacks its channel and is cut off from the hubs.
Within half a second the order is no longer refused or pending. [status.md](../docs/status.md#pending-edits) promises that a failover does not change `pending_edits`.
The tablet and the quarantine keep the edit.

**Cause.** That depot acknowledges what it only forwards, and the status has the refusals of the newest record of the ledger (`Ledger.GetNewest`).

**Not attempted.** The ledger could keep an earlier record's refusal while the newest record is foreign and the document is unchanged. It then needs a way to withdraw it:
a listed forwarder may get an edit accepted that the hub has refused through another depot, and the tablet may meet no other server for weeks.

**Test.** `TestFailoverToACutOffForeignDepotKeepsARefusal`, an expected failure. [Bug 1130](bug-1130-foreign-depot-hides-a-refusal.md) is the case in which the refusing depot is still reachable.
