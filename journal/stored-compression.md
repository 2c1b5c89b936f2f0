# Bodies stored ready to send

Replaced in 0.3.0; see [delta-compression.md](delta-compression.md).

## Problem

A catch-up cost a hub 38-49 ms and 0.82 MB, against targets of 17-22 ms and 0.6 MB. In a profile of the whole storm (23.5 s), zstd on send took 7.1 s, and MinLZ in flushes, compactions and block reads 4.2 s. The same bodies were compressed again for every tablet and at every level of the store.

[wire-compression.md](wire-compression.md) had rejected compressing each body once, because zstd with a dictionary sends 19% more bytes and a shared dictionary shows tablets text from outside their grants. So the codec had to do better on one 2 KB body than zstd does on 256 KiB of them, with nothing shared across grants.

## The codec

zstd spends most of its output on the offsets and lengths of short matches: keys, enumerated values, parts of timestamps. In documents of one kind these are nearly determined by what precedes them. `internal/codebook` learns up to 767 frequent strings by joining adjacent symbols, clusters the symbols into 32 contexts by what follows them, and gives each context a prefix code. It knows nothing of JSON. zstd, s2 and MinLZ have no such contexts, which is why this is not a library call.

Bytes per body, trained on 128 documents and measured on 972 others (commit 75046d3). Only the first row was used for tuning.

| Documents | Plain | zstd, 256 KiB frames | Codebook |
|---|---|---|---|
| Work orders | 2,012 | 575 | **403** |
| Readings, and text from 60 words | 1,858 | 513 | **283** |
| The same from 500 words | 1,920 | 642 | **464** |
| English prose (comments of Go's standard library) | 1,620 | **620** | 636 |
| Debian's package index, as JSON | 817 | **251** | 277 |
| Random base64 | 2,011 | 2,011 | **1,507** |
| One repeated byte | 2,019 | **4** | 12 |

zstd with a 64 KiB dictionary takes 679 bytes for a work order. Since zstd can win, a training compares the two on its samples, and keeps no codebook that is more than 10% worse; of these rows it refuses only the last. Compressing a work order takes 10-15 µs, decompressing 4-6 µs, and training 35 ms. A codebook is 9 KB.

Parameters, on work orders; the best of several settings for each:

| Symbols, contexts | 1,023, 32 | 1,023, 16 | 511, 32 | 511, 16 |
|---|---|---|---|---|
| Bytes | **402** | 438 | 449 | 474 |

| Choice of pairs to join | Bytes |
|---|---|
| By frequency | 429-480 |
| By frequency times length | 427-442 |
| By frequency times mutual information | 416-439 |
| **The same, and only if the pair is a tenth of its rarer symbol** | **403-409** |

256 samples instead of 128 save 3-5% and take half as long again. Giving the first five rounds 32 samples cost no bytes.

## One codebook per audience

A codebook contains fragments and statistics of its samples. It is therefore trained on, and used for, the documents with exactly the same current channels. Whoever may read one of them may read all. The key is a SHA-256 of the channels: the 32-bit partition hash has collisions, and a test uses one. A string must occur in 8 documents to enter a codebook, which outlives their deletion.

One codebook per database would need no cache and less training, and was rejected for what it reveals. So was seeding a training with another audience's strings: a writer could test which of its own strings occur elsewhere.

## What it gained, alone

`bench/storm -tablets 150 -hub-cores 1 -rate 12 -scenario checkpoint` on a busy machine, one run for each row. The last row also includes 40acd40, which joins small writes.

| | Hub CPU | Down | Hub RSS | Tablet CPU, RSS |
|---|---|---|---|---|
| zstd on send (219ee94; two runs) | 36.3-36.5 ms | 0.741 MB | 556-566 MiB | 132-135 ms, 33-34 MiB |
| Stored compressed (75046d3) | 20.0 ms | 0.562 MB | 284 MiB | 126 ms, 34 MiB |
| Receivers keep the sender's codebook (1a23da4) | 17.9 ms | 0.560 MB | 328 MiB | 120 ms, 27 MiB |

Disk per document fell from 1,187 to 807-845 bytes.

## What it cost, and what failed

CPU in µs per document or request, from `bench/api` on 4 busy cores, with 33 audiences in turn. Single runs; the two of the first row show the noise.

| | `_bulk_docs` | GET | `_bulk_get` | Update | Replication, and per second |
|---|---|---|---|---|---|
| Plain (219ee94) | 47, 62 | 61, 69 | 13, 15 | 211, 356 | 29, 39; 94,000, 72,000 |
| First version (75046d3) | 73, 88 | 59, 96 | 22, 25 | 286, 333 | 67, 74; 26,000, 24,000 |
| Smaller tables, background training (141cc47) | 88 | 65 | 23 | 274 | 67; 31,000 |
| Sender's codebook kept (1a23da4) | 93 | | | | 35; 57,000 |

- **The microbenchmark misled.** With one codebook a decode took 4 µs. With 33 in turn it took 13-29 µs, and an encode up to 46, since nearly every symbol missed the cache. The decoder's 64 KB lookup table became 20 KB by computing code lengths, and both directions now read their tables in order first. A decode in a GET then took 7.5 µs, and an encode in a PUT 21.
- **Training inside the write** made all 16 concurrent bulk requests wait for each audience in turn. It now runs in the background. Writers wait only once they are 256 documents ahead of it, or a fast import would be stored plain.
- **Bodies were decoded for nothing**: 39% of `_revs_diff`, and the replaced body of every update. A transaction now leaves stored bodies compressed.
- **Every receiver trained and compressed again.** It now keeps the codebook and the bodies of a trusted sender whose state it ends up with.

What remains is the price of the design: about 12 µs to compress each imported document, 12-19 µs of training per document at 3,000 per audience, and 6-7 µs for each body read over HTTP. Training is limited to one per 1,500 writes, so many small audiences cannot make it dominate.

On an idle machine with 8 cores and all other changes up to 6480950, in three alternating runs against 219ee94, `_bulk_docs` took 91,000, 87,000 and 101,000 documents a second against 55,000, 112,000 and 113,000. A full replication took 81,000, 75,000 and 78,000 against 72,000, 97,000 and 102,000. That loss was accepted for a catch-up at a third of the CPU. Frames of 3 MiB instead of 768 KiB gave the replication 4, 6 and 23% on a busy machine; they were not kept, because plain frames of that size would count against the budget for large ones.

A lost codebook makes intact records unreadable, and keeping it safe took four attempts:

1. A second key, at the other end of the database's keys, was usually in the same table. The copy became a file.
2. Parallel merges created that file at once, and unlinked each other's.
3. A file left by a failed fsync was taken for a durable one. Always syncing it made each `_compact` do 20,000 fsyncs at full size.
4. Compaction then skipped intact files, but gave a key to one that had never been synced. Simulation seed 4008058 found that.

## Making `_bulk_docs` faster again

Training was 28% of a bulk load's profile, twice what its microbenchmark predicted. Each training counted pairs in a new 4 MiB table, so concurrent ones missed the cache and faulted pages in. Pairs are now grouped by a counting sort, and clustering looks up each symbol's cost instead of computing a logarithm per pair (3fb4638). A training takes 25-30 ms instead of 35-43, and 14% of the profile. Over 32 codebooks a body takes 405.7 bytes against 405.6. One codebook alone had suggested a loss, 406.5 against 400.9, which was only the order of ties.

`bench/api` on idle VMs, 8 cores, alternating; thousands of documents a second. The VMs differ, so compare only within a row.

| Change, alone | Runs | Without | With | Kept |
|---|---|---|---|---|
| Faster training | 5 | 74-89 | 87-109 | Yes |
| [No combiner](commit-pipeline.md) | 6 | 85-106 | 92-114 | Yes |
| Entries of a request as pointers, and pooled training buffers | 18 | 95-121, mean 105 | 98-127, mean 108 | Yes |
| Releasing a training's processor before the fsyncs of its file | 6 | 87-109 | 85-106 | No |
| Reading pointers in descending order, so that Pebble does not step before it seeks | 18 | mean 108 | mean 110 | No; adjacent ids need the steps |
| Trie edges of up to 8 bytes | 18 | mean 108 | mean 109 | No |
| Writers wait 128 documents ahead of a training, not 256 | 18 | mean 108 | mean 107 | No; the disk grew 4%, for an unknown reason |

The first two together took 81-103 (median 93) to 97-113 (103) in twelve runs. Disk per document went from a median of 877 bytes to 881, presumably because faster writers store a few more documents plain.

Also without a gain, on a busy machine: splitting a body into symbols before coding them (14.5-16.0 against 10.9-15.2 µs), finding short strings' ends without `IndexByte`, and profile-guided optimization. Since longer edges changed nothing, the encoder is probably bound by one mispredicted branch per symbol.

What remains is flat: compression 17%, JSON 16%, training 14%, looking up ids 11%, applying batches 11%, revision ids 9%, flushes 5%. The server is about 85% busy. Skipping the lookups altogether gave 103-120 against 90-109. Most of that is the chain of small memtables with which Pebble starts, so a filter of written ids would help only a new process, and was not built.

## Not built

- **A cache of compressed frames.** About two tablets of a crew return in one storm, so it would halve the zstd time at best, and save no bytes. A benchmark in which whole crews return would have flattered it.
- **Sending Pebble's blocks.** A block holds other crews' records, and superseded ones.
- **Compressing the first 128 to 400 documents of an audience afterwards.** They stay plain until their next edit, so they slow only a first sync.

## The resulting rules

- A hub or depot trains a codebook in the background once an audience has 128 documents, and keeps it unless zstd is
  clearly better on them. Earlier documents stay plain until their next edit.
- A node that has none for an audience keeps the one that a sender with full access used. Tablets never train.
- Wide documents, bodies above 16 KiB, and bodies that compress half as well as the samples are stored plain. Enough of
  them start a new training, at intervals that quadruple.
- A hub keeps about 5,400 codebooks ready. Loading another takes about 0.5 ms.
