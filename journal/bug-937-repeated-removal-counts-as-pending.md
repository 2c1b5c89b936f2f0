# Bug 937: a depot counted reassigned orders as pending edits

**Found** by a tester model (`reassigned_orders_become_pending_on_depot.py`). After a restart, a cut-off depot had 20 pending edits without a write.

**Cause.** The depot had hidden the orders. Its tablet offered them again, so it entered their removals into the feed again. The new entries had no origin, like local edits.
The first guess, pending records of the tablet's uploads, was wrong: none was stored.

**Fix.** The new entry of a hidden document keeps the origin of the one before.

**Test.** `TestRepeatedRemovalIsNoPendingEditOfTheDepot`.
