# Bug 876: a backup of a recovering hub succeeds

A tester model found it with `backup_of_recovering_hub_succeeds.py`. Its restore served 4 of 2,000 orders as complete.

**Cause.** `GET /_backup` asked for no verdict, and a backup did not carry the damage alarm.

**Fix.** `Node.CheckComplete` precedes the first byte, and a new incarnation before the last item fails the backup. A backup under an alarm with a possible loss records that, and its restore raises the alarm.

**Rejected on paper.** Failing every backup until the alarm is acknowledged would stop the backups of an only hub when it needs them most.

**Cost.** A node that refuses listings has no backup until it has caught up or is overridden. That includes a hub that awaits a witness.

**Test.** `TestIncompleteNodeRefusesEveryRoute` and `TestIncompleteNodeFailsEveryCommand` take every route and command through five states and both kinds of link. `TestBackupFailsIfTheDatabaseIsFoundOldMeanwhile`, `TestCopyOfARepairedNodeTellsOfTheLoss`.
