# Compress on send, or store ready to send

## Problem

zstd is the largest item in the hub's profile: 40% of a catch-up without compaction. The byte target (0.6 MB for 900 bodies of 2 KB) needs a ratio above 3.3, which nothing cheaper reaches.

## Codecs alone

900 generated work orders of 2,005 bytes, one core, best of 15. Dictionaries were trained on 1,000 other documents.

| Codec | Bytes per document | Ratio | Encode, ms | Decode, ms |
|---|---|---|---|---|
| s2, 256 KiB frames | 848 | 2.36 | 3.6 | |
| s2 "better" | 759 | 2.64 | 6.8 | |
| zstd fastest, 128 KiB frames | 589 | 3.40 | 10.9 | |
| **zstd fastest, 256 KiB frames** | **571** | **3.51** | **7.7** | |
| zstd fastest, 512 KiB frames | 560 | 3.57 | 7.3 | |
| zstd fastest, one stream | 550 | 3.64 | 7.4 | 2.2 |
| zstd default, 256 KiB frames | 554 | 3.61 | 11.2 | |
| Each document alone, no dictionary | 1,150 | 1.74 | 15.7 | |
| Each document, 16 KiB dictionary | 701 | 2.86 | 18.2 | 5.1 |
| Each document, 64 KiB dictionary | 679 | 2.95 | 17.8 | 5.4 |
| The same, default level | 654 | 3.06 | 49.8 | 3.2 |

## In the storm

Commit 0f884c6; method as in [sync-protocol.md](sync-protocol.md); about 1,200 bodies per catch-up. Three runs.

| Wire codec | Down | Hub CPU per catch-up |
|---|---|---|
| zstd | 0.80 MB | 69, 59, 59 ms |
| s2 | 1.08 MB | 57, 47, 47 ms |
| None | 2.42 MB | 51, 42, 43 ms |
| zstd, built with profile-guided optimization | 0.80 MB | 65, 59, 58 ms |

zstd costs 16 ms in place, twice its cost alone, since its tables compete for the cache. On a 10 Mbit/s link s2 adds 0.22 s and no compression 1.3 s, to save 12 and 16 ms of a hub that is a fifth busy. Profile-guided optimization gained nothing beyond the noise, and was dropped.

## Choice

Independent zstd frames of 256 KiB. One stream per session would save 4% of the bytes and cost about 1 MB of state for each of 8,000 sessions; larger frames save 2% and lose more work when a link drops.

## Stored ready to send

Bodies compressed once with a dictionary would remove those 16 ms and shrink the log and the memtables. It was measured as a codec, above, and not built into the store, for three reasons:

- It sends 19% more bytes, and the byte target is already tight.
- It adds 20 µs to every write and 6 µs to every HTTP read.
- A trained dictionary consists of fragments of documents. Every tablet needs it, so it would show them text from outside their grants. A dictionary per channel avoids that, but means thousands of them, and recompression at each reassignment.

That conclusion held only for zstd. [stored-compression.md](stored-compression.md) has the codec that replaced it for bodies. Frames still use zstd for everything else.

## Deltas

Not built. The hub keeps no body of the revision that the tablet holds, and in this workload an edit rewrites about 70% of a body. A cache of compressed frames was also rejected: about two tablets of a crew return in one storm, from different positions.
