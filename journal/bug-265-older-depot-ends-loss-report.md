# Bug 265: a depot that was upgraded after its hub kept a lost admin

**Found by** the tester model of the operator's tools.

**Symptom.** With every node upgraded, a user that a restore had lost got 401 on the hub and 200 on the depot.

**Cause.** The hub asks each depot for one report after a loss. That of a 0.3.0 depot has no users, and still counted.

**Fix.** The hub records the two parts apart. It believes unverifiable revocations only in the first report, as before, and asks for users until a report has them.

**Test.** `TestReportOfAnEarlierDepotLeavesItsUsersUnreported`.

**Cost.** None.
