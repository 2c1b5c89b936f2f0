# Compression once deltas exist

## The codebook goes

[stored-compression.md](stored-compression.md) stored each body compressed with a codebook of its channels, and sent it as stored. The codebook showed strings of deleted documents to later readers. It was to stay only if it still gained 20% on a catch-up with real JSON.

With a codebook trained on 128 of the same documents, and not counting its own 5-10 KB:

| KB | Orders, 1-3 members | Orders, 1 member | Chains | MDN |
|---|---|---|---|---|
| Texts of deltas, zstd | 100 | 59 | 10 | 35 |
| Texts of deltas, codebook | 152 | 89 | 22 | 88 |
| Whole bodies, zstd | | | 55 | 188 |
| Whole bodies, codebook | | | 69 | 389 |

It loses everywhere: new text repeats across documents, which a codebook of 767 strings cannot use. It was removed from the wire (31be930) and from writes (5067b3d). Only its decoder remains, for records of formats 1 and 2.

Rewriting those records in the background would let the codebooks go sooner, but would grow a hub's disk by half without a request. So a record is converted by its next write, compaction deletes a codebook that nothing uses, and a backup holds plain records only.

## Bodies on disk

60,000 orders in 20 crews, compacted, on a busy machine, one run each. The read is 900 adjacent records as transfers.

| Last level | Disk per order, B | Read from disk, ms of CPU | From the block cache |
|---|---|---|---|
| Codebook (0.2.0), bodies still compressed | 759 | 2.1 | 0.8 |
| No compression | 2,299 | 2.1 | 1.1 |
| Snappy | 1,249 | 7.5 | 1.3 |
| MinLZ, level 1 | 1,263 | 6.6 | 1.0 |
| **MinLZ, level 2** | **1,146** | **6.6** | **1.3** |
| zstd, level 1 | 914 | 13.4 | 1.7 |

Removing the codebook costs half as much disk again, and 4.5 ms for a crew that is not in the cache. Deltas need plain bodies, so keeping it would have cost about as much in decoding (4-6 µs per body), on every read. Loading and compacting take the same CPU as before. A tablet's blocks are now compressed too.

A first sync now has 15% more bytes than in 0.1.0 (2,055 against 1,789 KB), and the hub compresses them for every tablet. On a busy machine, with compactions included, that took twice the hub CPU (156 against 79 ms, one run each).

## The texts of deltas

Text is 73% of a pull. bzip2 made it 35% smaller than zstd, which showed that the bytes go into match offsets and into literals without context, not into information. Times are the best of 7 to 25 runs on a busy machine, for the 365 KB of the first column.

| KB | Orders, 1-3 members | 1 member | Chains | MDN | Time against zstd |
|---|---|---|---|---|---|
| zstd, fastest | 104.8 | 61.5 | 10.4 | 37.6 | 1 |
| zstd, default | 100.4 | 59.3 | 9.9 | 35.3 | 1 |
| zstd, better | 98.6 | 58.4 | 9.4 | 31.3 | 1.5 |
| zstd, best | 94.0 | 55.7 | 8.8 | 29.7 | 10 |
| zstd, digits in a column of their own | 93.1 | 54.8 | 10.2 | 36.5 | 1.6 |
| LZP, literals bit by bit, order 2 | 70.4 | 42.3 | 9.0 | 27.4 | 7 |
| LZP, literals bit by bit, order 1 | 74.3 | 43.9 | 8.7 | 27.6 | 4-7 |
| **LZP, literals as two nibbles, order 1** | **74.0** | **43.6** | **8.7** | **27.3** | **3** |

Separating digits helps only the generated orders. A second, longer match context gained under 1%. Coding nibbles, with sixteen probabilities updated in four machine words, halved the time of coding bits and lost nothing.

`internal/lzp` began as the last row, and [was then made three times faster](hub-cpu.md#compression) and given [counted tables](lzp-tables.md). Given the structure column too, that row takes a pull from 139 to 111 KB, from 94 to 78 KB with one member, and from 74 to 64 KB on MDN. The 28 KB are 0.22 s of a cellular link. No Go library has a context model of this speed.
