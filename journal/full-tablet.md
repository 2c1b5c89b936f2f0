# A tablet that is out of space

## Problem

A download ignored the reserve. One 52 MiB video on a 64 MiB tablet took it, after which every write failed, including
the checkpoint. The session ended on that error, so the tablet neither uploaded nor learned that the video had been deleted.
Every way to regain space needed a write, and every write needed space.

## Who may use which space

One threshold was not enough. An attachment that stops exactly at the reserve leaves no room for its own document, or for
the small ones behind it. So attachments stop an eighth of the reserve earlier, a download starts only with another eighth
to spare, and the writes that lead to free space may use the reserve.

A download is admitted for all missing attachments of its document together. File by file, a document with ten 5 MiB photos
would fill 30 MiB, never merge, and block every other photo. Only a credential's own open downloads count against it, because
a client could otherwise declare eight files of 1 GiB and send nothing.

A batch from an upstream fails document by document. A batch from a client still fails whole, since a tablet should try
another server rather than stay with a full one.

## When another program takes the reserve

Pebble writes a table in order to open, so with no free byte the store is read-only and can commit no drop.

| Option | Result |
|---|---|
| Remove the files of a document whose drop is confirmed, and commit later | Not built. If the link fails in between, a leaf is visible without its attachment, and cannot be edited |
| A ballast file of fixed size | Not built. It costs 4 MiB on every tablet, most of them with nothing that a drop could free |
| **A ballast of a quarter of the attachments, up to one memtable** | Chosen |

On a 64 MiB tmpfs with 20 unsent photos of 2 MiB, filled to the last byte and restarted, a tablet uploaded everything within
1 s, and took writes again 0.3 to 0.6 s after the hub had reassigned the orders. The ballast does not help if the other
program takes its space too, or if the unflushed log is larger. The store is then read-only, and only uploads.

## Traps

- A compaction that fills the disk left its incomplete table behind, in the space that reopening needs, and the next engine
  would start the same compaction. The table is now removed, and compactions wait for space.
- Pebble keeps flushed logs for reuse, and removes them only after it has opened. In small-disk seed 54100193 a power loss also brought back
  deleted ones, which outweighed the ballast, so the tablet stayed read-only. A start on a full disk now removes them first.
- A write into the reserve first required 320 KiB, one extension of the log. The simulation released a ballast of 512 KiB, kept
  294 KB after reopening, and never dropped anything. It requires 64 KiB now; a write that fails only reopens the store.
- A tablet keeps its uploaded edits for a restore of a single hub unless its disk is full. Photos never take it below the
  reserve, so it refused new ones while it kept the old. Ending that retention for a refused attachment
  lost edits, and was [undone](dropping.md#a-single-hub).
- Retry rounds requested every refused document once a minute, only to refuse it again. A session now polls the free space,
  and repeats those requests when it has grown, or after 10 minutes.

## A disk full of documents

All of the above concerns files. A review filled a 64 MiB tablet with documents of 1.4 MB instead, and it stayed read-only.

| Cause | Fix |
|---|---|
| An automatic compaction filled the disk and left 19 MB of output. Pebble deletes that only after it has written a table | Open read-only, and delete the tables that the manifest does not name |
| A tablet compacts all its tables at once, so the reserve is no evidence that the next attempt fits | After such a failure it waits for room for its tables, or for its live keys |
| A drop only writes tombstones, and Pebble compacts only after further writes | `spaceReclaimer` flushes and compacts, if a scan shows that the live keys fit |
| Deletions were refused below the reserve | They may use it |
| A document that cannot fit was staged down to the reserve | Its size is checked first |

Afterwards the tablet stopped at 24 documents with 14 MiB free, and had 53 MiB free once all but 3 were reassigned. With 20 left
(28 MB) it regained nothing, because their copy does not fit. Smaller tables would remove that limit, and were not tried.

## Simulation

`simulate -small-disks` passes 20 MB of photos through a tablet of 6 MiB and servers of 16 MiB. On the parent of commit
33eddc0, all of 20 seeds fail: in 6 a hub keeps unused files, in 6 the oversized attachment is never named, and in 8 the tablet fills up.

Four exceptions in these seeds were then undone one at a time.

| Exception | Without it | Now |
|---|---|---|
| No imports by a stock peer | Imports revive the video, or more superseded photos than a disk holds | Imports run, on revisions without those files |
| Any hidden document counts as live | 4 of 14 seeds fail, because the 30-day retention is intended | On a tablet, only one that it has edited |
| 2 MiB of engine files in place of 1 MiB of overhead | Preallocated and recycled logs alone exceed 1.3 MB | Both bounds, the smaller one without the logs |
| A tablet's errors in the random steps | No seed fails | Removed |

About one seed in 200 still fails the bound of 2 MiB: a depot had 2.5 MB of logs. Only the memtable size limits them.
The bound stays, because it is not known why that depot logged so much.
