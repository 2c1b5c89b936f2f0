# Bug 1084: a change of grants in a partition hid a replaced password

**Found** by a tester model, with PouchDB, in the fix of [bug 833](bug-833-pending-record-outlasts-password.md). One hub replaced a password. Its partitioned peer then changed the user's grants, and received a push with the old password. A later grant merged that record.

**Cause.** The record had the time of the user's latest change, which followed the replacement.

**Fix.** It has the time at which the password was set.

**Test.** `TestLaterChangeOfGrantsDoesNotDateAReplacedPassword`.
