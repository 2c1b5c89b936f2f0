# Bug 769: after a change of grants, one order counts as two creations

**Found** by a tester model, under load on real processes, in two forms.

- After `gateway assign`, the former gateway uploaded a depot's new order. The hub stored the creation as one that its author does not read.
  The depot's own copy was then a distinct creation, and its later edits went to the quarantine.
- After `group move`, a tablet of 0.4.0 uploaded its handover of an order that the hub lacked. The hub omitted the former crew's channel from the history, and then refused the depot's creation.

**Cause.** `admitChange` tried the former grants only if the present ones did not give the requested channels. Here they did, but with a weaker creation. `HaveDistinctCreations` is not transitive, so other copies no longer matched.

**Fix.** For a new document, grants that keep the claimed history and the author's read are preferred (`State.PreservesCreation`).

Rejected on paper: letting a creation with full access match any other in the same channels. A writer without a read grant would become the creator of an administrator's document.

**Tests.** `TestCreationUnderAFormerReadGrantStaysTheDepotsDocument`, `TestFormerGrantKeepsTheHistoryOfAMigratedHandover`.
