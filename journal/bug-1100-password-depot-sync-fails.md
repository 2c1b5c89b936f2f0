# Bug 1100: the sync of a stopped depot failed if its link logged in by password

**Found** by a tester model (`password_depot_sync_fails.py`), in the fix of [bug 856](bug-856-stopped-server-keeps-retained-photos.md). No release has it.
Such a depot had an on-demand tablet, and an order lost a photo. `coppice sync` then exited with 5 for as long as the depot retained it, so step 2 of a rollback could not end.

**Cause.** `POST /{db}/_retained` answers 403 to a user. `uploadRetentions` skipped a 403 only for the `PUT`.

**Fix.** It counts a refused page like a refused upload: the sync logs one error and succeeds.

**Rejected.** Admitting users to `_retained`: a server cannot tell such a depot from a device.

**Left.** Such a depot uploaded no retained file until [bug 1359](bug-1359-password-depot-loses-retained-photos.md) was fixed.

**Test.** `TestSyncOfAStoppedDepotWithAUserPasswordSkipsRetentionsOutsideItsWriteGrant`. On real processes, the sync exited with 5 before the fix and 0 after it.
