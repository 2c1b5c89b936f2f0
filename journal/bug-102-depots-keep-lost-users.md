# Bug 102: after a restore of the only hub, depots kept users and rights that it had lost

**Found by** the tester model of the operator's tools.

**Symptom.** A later admin was not listed, could not be removed, and still read every order on the depot.

**Cause.** Depots never push `_auth` and never revert it, and `user remove` refused a disabled name.

**Fix.** In its first report after a loss, a depot states the time of each user's last version. For each that the hub lacks, it writes its own state so that it prevails: the user as in the backup, or a removal.
No report grants anything, so it needs no signature. Returning signed users would keep them, but not those written before the upgrade or with a lost key. `user remove` accepts a disabled user.

**Test.** `TestDepotFollowsTheUsersOfItsRestoredHub`.

**Cost.** Users that were created after the backup must be created again, also for the depots.

**Left.** A depot of 0.3.0 or earlier sends no such report. A newer depot that holds the same versions corrects it too.
