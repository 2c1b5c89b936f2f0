# Bug 79: a disk stayed full of what could be freed

**Found by** the tester models of attachments and of known limits, in five ways.

**Cause.** Retentions ended only below a level that synced attachments never reach. Only a download evicted for its size. Partial downloads were outside the budget. A response kept all its
attachments pinned until its buffer was flushed. A tablet's compaction rewrote all its tables at once.

**Fix.** The check for space frees garbage, then evictable files, then the oldest retained ones. Abandoned partial downloads count toward the budget. A response unpins each attachment once it is written.
A tablet's tables have 1 MiB instead of 16, and it compacts if 8 MiB are free.

**Test.** `TestFullHubFreesOnlyTheOldestRetainedFiles`, `TestTabletEvictsForANewAttachmentOnlyWhileConnected`, `TestAbandonedDownloadsCountTowardTheBudget`,
`TestFullTabletRegainsSpaceWithoutRoomForACopyOfItsDocuments`, `TestResponseUnpinsEachAttachmentOnceItIsWritten`.

**Cost.** A tablet's flush writes about four files instead of one.

**What failed.** Small tables alone freed nothing, because the test for room still required three quarters of the reserve.

**Second fix.** When another program had left less than 8 MiB, no compaction fitted. A tablet with 16 MiB of tables now keeps those 8 MiB as ballast, and deletes it before it compacts:
`TestTabletRegainsSpaceAfterAnotherProgramHasFilledItsDisk`. That costs it 8 MiB of disk.

**Left.** A tablet that never had 56 MiB free has no such ballast, which would take a sixth of what a 64 MiB disk can store. It still needs room for all its live keys, and so does one
whose compaction did not fit. `TestTabletWithAlmostNoFreeSpaceRegainsSpace` is expected to fail.

**A later attempt** started the compaction with 1 MiB free. In that test the free space rose from 2 to 10.7 MiB and stayed there, with level 0 uncompacted and writes still refused.
Pebble chooses how many tables a compaction of that level takes, so the store cannot bound its output.
