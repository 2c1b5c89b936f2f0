# Bug 55: a nearly full hub turned read-only

**Found.** The tester model of the operator's tools, and the tester model of leads. The hub could store no deletion or revocation, so a token kept working.

**Cause.** The zero-fill of the log took the last free space, and its failure ended the engine. After a restart, Pebble opens for writes only once it
has flushed the log, for which there was no room.

**Fix.** The log is not filled with less than 16 MiB free, and a fill that meets a full disk is no failure. A hub or depot keeps a ballast that is
larger than its largest unflushed log, and releases it when it cannot open.

**Attempts.** A ballast sized by the bytes committed since the start never shrank, and failed the bound on disk use in 13 of 40 seeds with small
disks.

**Tests.** `TestSmallCommitsDoNotZeroFillANearlyFullDisk`, `TestServerRestartsWritableWithLessSpaceThanItsLog`.

**Cost.** Disk: up to 256 MiB on a busy hub and 16 MiB on a busy depot. After 10 minutes without a write the server flushes, and releases all but 256
KiB.

**Left.** The ballast follows the log by 100 ms, and grows only while the disk has room for it.
