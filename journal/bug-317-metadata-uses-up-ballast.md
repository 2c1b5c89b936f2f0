# Bug 317: a full tablet's sync status uses up the space that freeing its photos needs

**Found by** the simulation, seed 140000035 with `-small-disks` at a511353. **Open.**

**Symptom.** Another program filled the disk of a tablet with 26 unsent photos. The tablet uploaded them all in two minutes, and then applied none of the hub's edits that would have freed them. Nothing was lost.

**Cause.** Releasing the ballast left 552,664 bytes. `checkReserveWritable` has one limit, 64 KiB, for metadata and for the commits that free attachments.
During the upload, the sync status and other metadata added up to 7 KB a second to the log, until 62,685 bytes were left. From then on both kinds of write were refused.

**Workaround.** Free some other space. In the test, reopening the store also ends it.

**Test.** `TestFullTabletFreesAttachmentsAfterMetadataWrites` is expected to fail. It passes with a tenth of the writes.

**No fix was attempted.** A higher limit for the status alone only delays the stall, because other small records are written too. One for all metadata would let merges and drops commit
while a rollback time or a pin cannot be stored, which needs a review of every caller of `PutMetadata`.

**Fixed in 0.5.0.** The limit stays the same for both kinds of write, so no caller of `PutMetadata` sees a new case. Metadata now releases all but 128 KiB of the ballast, and only a commit
of documents releases the rest. No number of status writes can take that part. The test passes. Metadata has 128 KiB less before it is refused.
