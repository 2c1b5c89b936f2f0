# Bug 214: an upload hung if the disk stalled before its fsync

**Found by** the tester model of the operator's tools, as the rest of [bug 124](bug-124-stalled-attachment-write.md).

**Symptom.** On an idle server whose file operations all blocked, a photo's upload got no reply, and `/_up` stayed 200.

**Cause.** Only an attachment's `fsync` probed the disk. That probe also dereferenced nil if the `fsync` took over a second during a restore, which has no engine.

**Fix.** Every operation on an attachment probes the disk while it is slow. All but a read and a close are abandoned when it has stalled. An abandoned change may still
take effect, so until it has ended, no other operation on a path starts.

**Tests.** `TestAttachmentWriteEndsIfAnyOperationStalls`, `TestRestoreOutlastsASlowFsyncOfAnAttachment`.

**Cost.** A goroutine and a timer for each operation, and a copy of each written chunk. A read has only the timer.

**Left.** A download whose read is blocked waits for the disk, although `/_up` answers 503.
