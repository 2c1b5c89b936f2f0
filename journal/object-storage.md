# Attachments in object storage

## Problem

One 3 MB photo for each of 12 million work orders is 36 TB, so attachments outgrow a hub long before documents do. A bucket adds three hazards that a
directory lacks: it can be slow or down while the hub runs, several nodes can reach the same object, and a request that timed out can still take effect.

## Where the bucket enters

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A back-end interface with `Stat`, `Put`, `Get` and `Delete` under `blob.Store` | Every merge pins its attachments under a document's lock. That would be a request per attachment, and with the store down no document with an old photo could change |
| The object's name in the blob index | A repair drops that index, and rebuilding it would need a listing of the bucket |
| **A reference file of 168 bytes at the blob's path** | Chosen. Pins, leases, the collector and repair work unchanged and offline. Migration is an atomic rename, so it runs online. It costs an inode and a disk block for each attachment, about 0.13% of a photo |

So the index, collector and leases stayed in `store`: the back end needed no new boundary there. An object has the bytes of a blob file, so a range is verified by the same checksums.

## Collection

| Option | Why not |
|---|---|
| One object for each SHA-256, shared by the hubs, with a claim for each | It halves the space. But "no claim is left" and "delete" are two requests, and a deletion that timed out can arrive after the next upload of the same content. The two copies on which dropping and eviction rely would also be one |
| Mark and sweep over manifests of all holders | Each hub would publish a list of everything, and a holder that is down either blocks collection or loses objects |
| Holds as times: keep what existed at the backup's instant | A clock step deletes a photo |
| **A random name for each upload, deleted only by its uploader; holds that list names** | Chosen. No name is reused, so a late request is harmless, and no step depends on the order of two nodes' requests |

The reference file starts in `retired/`, and moves to the blob's path once the object is stored. Removal moves it back. A crash at any point leaves an object that is either referenced or retired.

A copied directory has the same references and the same uploader id. The copy marker reveals a copy of the files. For a block-level clone or a rollback, each collection replaces a token in the bucket: whichever
directory finds another's token becomes a new uploader, and puts what it inherited in a hold. The retention of 7 days covers the time until it starts.

The price is leaks, all on the safe side. Each hub stores its own copy, a new uploader never deletes what it inherited, and the objects of a lost disk stay until an operator deletes the prefix.

A backup copies the content by default, although that is impractical at 36 TB. A default of references would make backups that silently depend on the bucket, and a hold for every nightly run.

## Outages

A sync session stored a download, and read a chunk, on its own goroutine and in a scheduler slot. With a silent store that would stop its documents for each timeout, and other sessions with it. Commits and opens now run
beside the session, reads take no slot, and after one timeout every request fails at once until a probe succeeds. A store that falls silent in the middle of an object still stops that one session for 10 s.

A 404 is not proof of loss: a wrong prefix gives one for every object. The reference is quarantined, so that peers supply a copy, and is reinstated if its object later verifies.

## Measurements

`BenchmarkAttachmentStorage` in `test/interop`: 3 MB photos over HTTP on loopback, three runs of 100, on 32 shared cores at a load average of 70 to 100. SeaweedFS 4.18 ran on the same disk with its defaults.

| MB/s | Directory | SeaweedFS |
|---|---|---|
| Write, 1 client | 94-108 | 42-45 |
| Write, 8 clients | 455-551 | 164-183 |
| Read, 1 client | 439-500 | 217-230 |
| Read, 8 clients | 846-1,009 | 474-520 |

An upload is staged, hashed with MD5 and then sent, in sequence. Overlapping those was not tried.

## Wrong guesses

- A compaction was to delete unused objects at once. But a disk may be restored from a snapshot at any time, and a compaction would have emptied every older snapshot. It now respects the retention.
  The simulation showed that loss when one of its actions took a snapshot in a fleet with a retention of 0.
- The first write to a new SeaweedFS succeeded and the second timed out. That looked like the creation of further volumes, but limiting those changed nothing: the master blocks writes until about 15 s after its start.
