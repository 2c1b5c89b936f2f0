# Bug 1359: the rollback of a depot that logs in by password loses its retained photos

**Found by** a tester model with `password_depot_loses_photo.py`. It is what bugs [856](bug-856-stopped-server-keeps-retained-photos.md) and [1100](bug-1100-password-depot-sync-fails.md) left.

**How it shows.** While the depot is cut off, an order gains a photo, an on-demand tablet of 0.5.0 edits it offline, and the photo is removed.
`coppice sync` on the stopped depot logs an error and exits with 0, and its directory is replaced. The edit then arrives without its photo. With a depot's token, the photo arrived.

**Cause.** A hub takes retained files only from servers, and cannot tell such a depot from a device.

**Fix.** A user may now store a retention under a depot's rules: for a document that it may edit, a former channel that it reads, and only with the content.
It could already create the same retention by adding that attachment and removing it. A tablet's token is still refused. With the script, the photo arrived.

**Rejected.** Failing the sync, which was bug 1100.

**Tests.** `TestSyncOfAStoppedDepotWithAUserPasswordLeavesNoRetainedAttachmentBehind`, and the users in `TestDepotUploadsOnlyRetentionsThatItsGrantsCover`.
The test of bug 1100 now uses a user whose write grant does not cover the order.

A tester model sent invalid and very long ids as a user, and found [bug 1520](bug-1520-long-retention-key-stalls-a-recovery.md).
