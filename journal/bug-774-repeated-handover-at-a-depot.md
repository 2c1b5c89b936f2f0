# Bug 774: RxDB's repeated handover at a depot becomes a conflict

**Found** by a tester model, in the fix of bug 772. RxDB loses the reply to a handover, and repeats it without a parent after the depot has dropped the order. The hub then has two leaves with equal bodies.
Before that fix the repetition went to the quarantine.

**Cause.** The depot forwards a plain replicated root, so the hub does not look for a repetition as `applyUnseenEdit` does.

**Open; no code was tried.** The record should tell that its edit has no history, and the hub should replay it through `WriteWithoutHistory`.

**Test.** `TestRepeatedHandoverWithoutAHistoryAtADepotIsNoConflict` is expected to fail.
