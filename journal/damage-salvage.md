# Keeping what is intact

**Problem.** When Pebble did notice a damaged log, the store refused to open, and 600 unsent edits were unreachable although 500 were in
intact tables. The rebuild needed Pebble to open the directory, lost everything between two damaged blocks, and lost a whole table
with its footer. A tablet has no operator to do better.

## Correct first

Logs, table blocks and attachment chunks all carry a CRC-32C. It is linear, so the difference between the stored and the computed value
locates a single flipped bit in one pass. Pebble searches for that bit only to name it, with up to 327,680 checksums of the block.

A hub with 300,000 documents of 1.4 KB, four cores, one run each on a busy machine:

| Damage | Repair | Until `/_up` | Documents lost |
|---|---|---|---|
| None | | 0.28 s | 0 |
| One bit in the log | In place | 0.32 s | 0 |
| One byte in the manifest | From the mirror | 0.27 s | 0 |
| One byte in the log | Rebuild | 15.6 s | 256, one commit |
| The manifest of format 1, which has no mirror | Rebuild | 17.0 s | 0 |

By proportion a rebuild of 12 million documents takes over ten minutes, and then costs every checkpoint.

The price is weaker detection: heavier damage looks like one of n bits with a probability of n/2^32. So a corrected batch or block must
decode, and its records must pass their own checksums; an attachment must match its SHA-256. Index and filter blocks have no second
check, and a wrong filter would hide documents, so damage there always causes a rebuild, which loses nothing.

## Salvage without Pebble's help

| Question | Rejected | Chosen |
|---|---|---|
| Order of tables | By level needs a manifest. By each table's largest sequence number is wrong: a deeper table may hold one newer key | Merge all tables, and order the versions of each key by sequence number |
| A table without a footer | Give it up | Find each block's end, where the next four bytes are the CRC of those before. In the test, all 150 documents survive |
| Which logs, without a manifest | All: Pebble keeps flushed logs for reuse, and replaying them revives deleted keys | The watermark records the oldest unflushed log |
| Name and link of a database | More keys, which end up in the same table. The edits then sat in `recovered-1`, with no upstream | The `catalog` file. It also keeps a deleted database from returning |

`TestSalvageRevivesNothing` compares salvage with a model, with and without a manifest. One case stays uncertain: both manifests are
lost, and a crash left a compaction's inputs beside its outputs, whose sequence numbers are zeroed. Documents are still right, because
a record's key holds the store's own sequence. Local documents and metadata may revert.

The catalog file is rewritten whole, so creating a database takes about 5 µs for each existing one: 16 ms at 2,500.

## What may be wrong afterwards

An offline tablet should answer for all that the damage did not touch. Pointers and records are far apart in key order, so a lost block
rarely holds both: a pointer that is newer than the surviving record names each affected id. If both kinds may be lost, as in a log record, any id may
be affected. Records that are newer than everything lost are current even then, and `RecoverySequence` ends before them.

A rebuilt store is not a prefix of its history, which the first version overlooked. In the simulation, a lost commit reverted a reassigned
document while its recheck marker stayed deleted, so it was never dropped. The rebuild now derives those markers again.

## Damage in a large block

Damage to a block that holds a large body is slow to report. Pebble computes the block's checksum up to 327,680 times:
10 s or more for a 600 KB body, and longer in proportion to its size. The store now verifies large blocks first; see
[bug 83](bug-83-abandoned-engine.md).

## A lost attachment that only a client has

Rechecks went only to upstreams, so a single hub lost a photo that a tablet still held. Sending every recheck to clients too would
request a depot's thousands of pending removals from each tablet. A separate set in memory holds only the documents whose file is
absent, and wakes the open sessions when it grows. It needs no new key: a start fills it from the pending markers, and the first
session discards those that prove complete. The content is requested only from a client with the same state, because one that
lacked it would report the failed fetch as a refused edit. A read grant suffices, since the SHA-256 proves the content.
