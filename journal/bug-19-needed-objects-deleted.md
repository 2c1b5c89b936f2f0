# Bug 19: objects that a backup, a restored node or a clone's original needed were deleted

**Found by** the testers of photos and of the leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With the prefix `./photos`, a backup's objects were collected | The server listed no holds, which counted as none | A hold must appear in the listing. A collection first requires the hub's own token in one, and a listing must be a `ListBucketResult` | `TestNothingIsDeletedWhileListingsAreEmpty`, `TestListingMustBeAListBucketResult` |
| A restored node lost its photos when the backup's hold was released | It wrote its own hold in the background | `Restore` writes it. The status of a copy has `hold_pending` | `TestRestoreHoldsItsObjects` |
| The snapshot of a running hub deleted the original's photo | The original holds its objects only at its next collection | For 12 hours after an unclean start, the retention is at least 12 hours | `TestCloneOfARunningNodeWaitsForTheOriginalsHold` |

Refusing such prefixes was rejected, since they work on other servers. Making each unclean start a new uploader would leak all objects at every crash.

**Cost.** A backup with references cannot be restored while the bucket is down.

**Left.** A clone may keep the uploader id, and the original become the new one. An original that cannot reach the bucket for longer than both 12 hours and `retention_days` writes its hold too late: `TestCloneSparesTheObjectsOfAStoppedOriginal` is expected to fail.
