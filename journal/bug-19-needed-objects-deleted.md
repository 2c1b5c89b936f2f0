# Bug 19: objects that a backup, a restored node or a clone's original needed were deleted

**Found by** the tester models of photos and of the leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With the prefix `./photos`, a backup's objects were collected | The server listed no holds, which counted as none | A hold must appear in the listing. A collection first requires the hub's own token in one, and a listing must be a `ListBucketResult` | `TestNothingIsDeletedWhileListingsAreEmpty`, `TestListingMustBeAListBucketResult` |
| A restored node lost its photos when the backup's hold was released | It wrote its own hold in the background | `Restore` writes it. The status of a copy has `hold_pending` | `TestRestoreHoldsItsObjects` |
| The snapshot of a running hub deleted the original's photo | The original holds its objects only at its next collection | For 12 hours after an unclean start, the retention is at least 12 hours | `TestCloneOfARunningNodeWaitsForTheOriginalsHold` |

Refusing such prefixes was rejected, since they work on other servers. Making each unclean start a new uploader would leak all objects at every crash.

**Cost.** A backup with references cannot be restored while the bucket is down.

**Second fix.** An original that was stopped or cut off wrote its hold too late. A hub now renews its token every minute and at its stop, so that either the clone finds another token,
or the original holds its objects: `TestCloneSparesTheObjectsOfAStoppedOriginal`, `TestCloneOfANodeThatRanOnIsANewUploader`. Another host name or path makes a new uploader
at once: `TestCloneInAnotherLocationIsANewUploader`. At first that needed an unclean stop, and the tester model of this fix lost a photo with the snapshot of a stopped hub: `TestCloneOfAStoppedNodeIsANewUploader`. That costs three requests and two small files with their fsyncs a minute, and up to 3 s at a stop while the bucket is silent.
A hub that moves, or returns to any snapshot, never deletes its earlier objects.

**Left.** The clone has the original's host name and path, and the original is stopped at the snapshot, or killed or cut off before its next renewal. The clone's disk and the bucket are then exactly those of a hub that has stopped or crashed,
so the only remedy is to leak every object at each restart. `TestCloneInTheSameLocationSparesAnOriginalThatIsCutOff` is expected to fail.

**Attempt that failed.** Making every start a new uploader passes that test. But a hub whose 20 photos were replaced between each of five restarts kept 100 objects instead of 20, and nothing would ever delete the rest.
A hub that restarts more often than it replaces a photo would delete nothing at all. The change was not kept.

**Third fix.** A hub deletes an object only once a peer has received, or a confirmed backup holds, every change before its retirement. The cut-off test passes.
That replaces the 12 hours after an unclean start, and the host name, which made each start of a container a new uploader that never deleted its objects.
A streamed backup does not count until its receiver confirms it, because storing it may fail. A clone that is itself backed up still deletes the objects of a stopped original.
`TestBackedUpCloneInTheSameLocationSparesAnOriginalThatIsCutOff` shows that, and is expected to fail.
