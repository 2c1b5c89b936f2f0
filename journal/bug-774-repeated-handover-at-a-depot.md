# Bug 774: RxDB's repeated handover at a depot becomes a conflict

**Found** by a tester model, in the fix of bug 772. RxDB loses the reply to a handover, and repeats it without a parent after the depot has dropped the order. The hub then has two leaves with equal bodies.
Before that fix the repetition went to the quarantine.

**Cause.** The depot forwards a plain replicated root, so the hub does not look for a repetition as `applyUnseenEdit` does.

**Fix.** The root's id already shows that it has no history: it is a branch id of its content. Before a hub replays such a record for an author who cannot read the document, it makes the two checks of `applyUnseenEdit`,
and accepts a repetition without a change. That also ends the equal leaves of any other repeated edit, which bug 772 had left.

**Left.** Two hubs that merge one repetition each before they sync still add two leaves.

**Tests.** `TestRepeatedHandoverWithoutAHistoryAtADepotIsNoConflict`, `TestRepeatedEditWithoutAHistoryAtADepotAddsOneLeaf`.
