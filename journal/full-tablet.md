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
- A write into the reserve first required 320 KiB, one extension of the log. The simulation released a ballast of 512 KiB, kept
  294 KB after reopening, and never dropped anything. It requires 64 KiB now; a write that fails only reopens the store.
- A tablet keeps its uploaded edits for a restore of a single hub unless its disk is full. Photos never take it below the
  reserve, so it refused new ones while it kept the old. A refused attachment now ends that retention, if it would then fit.
- Retry rounds requested every refused document once a minute, only to refuse it again. A session now polls the free space,
  and repeats those requests when it has grown, or after 10 minutes.

## Simulation

`simulate -small-disks` passes 20 MB of photos through a tablet of 6 MiB and servers of 16 MiB. On the parent of commit
33eddc0, all of 20 seeds fail: in 6 a hub keeps unused files, in 6 the oversized attachment is never named, and in 8 the tablet fills up.
