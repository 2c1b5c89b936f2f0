# Attachment files

## Problem

Attachments go up to 1 GiB, must stream with constant memory, resume in mid-file, and never return damaged bytes, also
for a range. Compaction has to free them while writers add references.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Values in the key-value store | Every compaction would rewrite the photos, and they would share the log's fsync with documents |
| Plain files, hashed when read | A mismatch shows only after the bytes were sent, and a range cannot be verified |
| **Files of 64 KiB chunks, each with a CRC-32C** | Chosen. It costs 4 bytes per chunk, and the files cannot be sent with `sendfile`, which TLS rules out anyway |

The checksums also give resumption: after a crash, an upload continues at the first chunk that does not verify, with no
separate progress record. The SHA-256 is computed once, at commit, by reading the file back. Hashing while receiving
would have to rehash the prefix after each reconnect, and gained nothing without one ([attachment-throughput.md](attachment-throughput.md)).

## Traps

- A second writer could pin a blob between the first one's rename and its directory sync, commit a document, and lose
  the blob in a power loss. The subdirectory's lock is held across both, and a process syncs a subdirectory before its
  first pin there, since its predecessor may have been killed in between.
- Reference counts would need to commit with the documents. Collection instead spares whatever was pinned at any time
  while it ran, and lists references from one snapshot, which must be durable before anything is deleted.
  [attachment-collection.md](attachment-collection.md) describes what replaced that.
- A corrupt file that stays in place is never fetched again, because it counts as present. A read that finds the damage
  renames the file.

The tests cut power and inject a full disk at every file operation of both write paths.
