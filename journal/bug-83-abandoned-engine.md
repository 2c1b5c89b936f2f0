# Bug 83: a compaction leaked the engine, and a damaged large block hung reads

**Found.** The stress tester model: about one descriptor shortage in twelve left an engine with its cache and open tables. The slow read was known from the
salvage.

**Cause.** Pebble 2.1.7, the latest release, panics on a read error between two versions of a key, so the store parks that goroutine. On a wrong
checksum it searches the block for a flipped bit.

**Fix.** That goroutine waits up to a minute for a descriptor, after the engine has failed and so ended the sessions. An engine that is still
abandoned closes its tables and empties its block cache. The store verifies a block of 64 KiB or more before Pebble does.

**Tests.** `TestDescriptorShortageInACompactionAbandonsNoEngine`, `TestAbandonedEngineClosesItsTables`,
`TestFlippedBitInLargeBodyIsNeverServedAndIsRepaired`.

**Cost.** A second checksum for each read of a large block.

**A later fault.** Closing the tables of an abandoned engine raced with Pebble's collection of table statistics, which crashed a test on the file system in memory.
The last running read now closes a table, and later ones fail (`TestTableOfAnAbandonedEngineIsNotReadAfterItsClose`).

**Left.** Damage or `EIO` at that point of a compaction still leaks the memtables until a restart (`TestReadErrorInACompactionAbandonsNoEngine`).

**A later attempt.** Pebble panics only while it elides a `SingleDelete`. With ordinary deletions, `TestUnreadableTableDuringCompaction` abandoned no engine, after `EIO` and after damage.
It was not kept. Compactions wrote 540 MiB instead of 347 for 200,000 edits of 200 documents, in one run each. `TestRepairKeepsTheRestOfAWideDocumentWithLostParts` failed in 108 of 200 runs,
probably because Pebble rewrites tables again after a requested compaction. Tables of earlier releases would still need the workaround.
