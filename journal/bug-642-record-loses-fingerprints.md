# Bug 642: a later pending record deleted the only fingerprints

**Found by** seed 523000833.

**Cause.** A depot took a tablet's push as a pending record, with all its fingerprints. The tablet then evicted them, as it may after an acknowledgement.
Its next record replaced the first by its version vector alone. A stock peer's copy of a pruned revision stayed as a conflict on every node.

**Fix.** A record inherits the fingerprints of those that it supersedes. `TestLaterRecordWithoutTheFingerprintsOfAnEarlierOneCausesNoFalseConflict`.

**First attempt.** Keeping both records ended the conflict, but a tablet without a fingerprint budget then left one record for each push, with its photos.
In seed 32 of `-small-disks` a depot kept 1,350 kB of attachments for 603 kB of live ones.

**Rejected on paper.** Keeping the tablet's fingerprints until a hub has the edit needs a second acknowledgement for each document.
