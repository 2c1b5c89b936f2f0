# Bug 1663: a tablet kept an order of its former crew

**Found** by a tester model on separate processes, with one hub and no fault.

**How it showed.** A crew moved to another depot, so its former depot hid an order that it had forwarded, and kept it for a backup. The order was edited again. A tablet of that crew then joined a crew of the former depot.
It still served the order after 140 s and a backup, and reported that it had caught up. With two hubs, or a backup before the tablet's move, the order left.

**Cause.** That of [bug 1694](bug-1694-retained-document-hides-a-forwarded-edit.md). The depot forwarded the tablet's state, but asked the hub with the have set of its own. The hub's echo never covered the tablet's state.

**Fix.** That of bug 1694. The case then passed, and so did six runs of 4 minutes with random group moves and kills. Four of them also had backups and cut-off nodes.

**Test.** `TestTabletOfAnotherCrewRemovesAnOrderThatItsDepotRetains`.
