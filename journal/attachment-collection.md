# Freeing attachments without a request

## Problem

Only `POST /{db}/_compact` removed attachments, and nobody compacts 40,000 tablets. A tablet on a 64 MiB disk that received
and dropped orders with a 2 MiB photo each filled up while it held no document. The collector read every document with
attachments and listed every file, so a hub could not simply run it more often.

## Options

| Option | Result |
|---|---|
| Run the mark and sweep (commit d3e9d77) after changes | Freeing one file took 15 ms with 3,000 documents and 340 to 380 ms with 100,000, on a file system in memory. That extrapolates to 40 s with 12 million, before any disk reads |
| A reference count per blob | Not built. Two documents that share a blob hold different locks, so each commit would read the count under the commit mutex. A count also cannot be rebuilt online or say who refers to a blob |
| **A key per (blob, document), and a candidate key when one is deleted** | Chosen. Both are blind writes in the document's batch. Freeing one file takes 0.02 to 0.06 ms with 3,000 documents and 0.1 to 0.3 ms with 100,000 |

A crash between storing a file and committing its document leaves a file that no change names. Listing all files after a
crash costs the size of the database again, so the candidate key is made durable before the file gets its name. That log
fsync runs beside the file's own and is shared between writers. The same commit counts the file's size, which gives the
disk use without a directory walk.

| Cost, three alternating runs on a busy machine | Before | After |
|---|---|---|
| Allocations of an edit without attachments | 34 | 34 |
| Log fsyncs per 100 KB attachment, beside 3 of files: 1 writer; 16 writers | 1.0; 0.5 | 2.0; 0.9 to 1.0 |
| Time per attachment, 1 writer | 4.7 to 5.5 ms | 3.9 to 6.8 ms |
| The same, 16 writers | 1.0 to 1.4 ms | 1.1 to 1.7 ms |
| Edit of a document with 2,000 branches | 160 to 210 µs | 196 to 205 µs |
| The same with 2,000 distinct attachments | 116 to 136 µs | 451 to 475 µs |

The last row copies and compares the set of digests. Tracking a delta in the revision tree would remove that; it is less
than one fsync, so it stayed.

## What must outlive its last reference

Rare compactions had hidden every race, because unused files stayed for weeks.

- **A response.** A bulk read decodes 64 documents and then waits for a slow client. It now pins their blobs, and reads
  again if the collector has passed its snapshot. One epoch for all readers would let a single slow client stop all collection.
- **A download whose document is not merged yet.** Pins ended with the session, so each reset would have lost the completed
  files. A lease is a key, and survives restarts.
- **A superseded attachment that a slow peer is fetching.** A grace period long enough for 64 kbit/s would hold every
  replaced photo for many minutes. Instead the first fetch leases the whole state, and the grace period is 5 s.

## A digest is not a credential

A merge took any stored file as proof that the sender had it, so a known SHA-256 read another crew's attachment. Refusing
such a transfer would reveal that the file exists. For a restricted credential a blob is therefore absent, and is requested
like any other, unless the credential has sent all of it or can read a document that has it. Partial files carry the
credential in their name: otherwise the offset reveals another crew's upload, and its last byte completes it. The price is
one more upload when two crews attach the same file.

## Wrong guesses

- Compaction first rebuilt the index everywhere, as a safety net. That took 5.6 s with 100,000 documents, ten times the
  old sweep, so a hub skips it.
- Completing a download renewed its lease. If the document had arrived from the other hub meanwhile, nothing ended that
  lease, and the small-disk seeds of the simulation found a 5 MB file that stayed.
- A new state discarded the partial files of the previous one. A tablet that alternates between two hubs gets a different
  state of a hot document from each, so recent partial files stay.
- After a repair, the files of lost documents look unused. They are counted at once, and swept when the node has caught up or
  is out of space: the catch-up may need that space.
- The index was to replace the sweep entirely. But a tablet that d3e9d77 had filled opens read-only, cannot write the index, and so
  freed nothing, not even on request. `sweepFiles` needs no write: on a full 64 MiB tmpfs it freed 28 MiB 5 s after the upgrade.
- A crash between counting a file and naming it left the count too high for as long as the download's lease lasted.
