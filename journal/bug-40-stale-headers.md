# Bug 40: after an upgrade, nodes listed different conflicts

**Found by** the tester model of client histories.

**How it showed.** A node that had stored a delete conflict under 0.2.0 omitted it from `_conflicts` after its upgrade, and kept routing conflicts by all leaves, until the document next changed.

**Cause.** The header with the channels and the conflict flag was derived again only by a write. `coppice check` excused the difference.

**Fix.** After every migration, `rebuildStaleHeaders` derives the header of each document with several leaves or channels again, in the background and resumably. It replaces the pass for
the winners of format 1. `coppice check` excuses a difference only until that has finished.

**Tests.** `TestMigrationRoutesAConflictByItsRegister`, and with the real releases `TestUpgradedHubListsAnEarlierDeleteConflict` and `TestReassignmentHoldsInAMixedFleet`.

**Cost.** One read of most documents after the upgrade; not measured at 12 million. The list is stale until the pass reaches a document.
