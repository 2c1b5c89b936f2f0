# Bug 124: an attachment write hung on a stalled disk, and `/_up` stayed 200

**Found by** the tester model of the fixes of sync, as the rest of bug 71.

**Cause.** Only the engine's files had a timeout. An idle server that stored a photo never touched them.

**Fix.** While an attachment's `fsync` is slow, its caller makes the engine sync its log each second. If that stalls, the engine fails and the caller gets the error.
A large file on a slow but working disk still has all the time that it needs.

**Test.** `TestAttachmentWriteEndsOnStalledDisk`.

**Cost.** A goroutine for each `fsync` of an attachment or its directory.
