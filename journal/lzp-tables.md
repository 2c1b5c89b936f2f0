# Counted tables for `lzp`

## Problem

Compression was the largest item in a hub's profile, 7 of 52 ms per catch-up, and decoding took a tablet 12 ms on its critical path. The adaptive coder
kept a table of 1 KB for each of 1,000 contexts and rebuilt each about seven times. Yet a batch is known whole before its first byte is sent.

## Options

The parse stayed as it was. These are computed sizes in bytes, tables included, of batches that were captured from storms. Chains is ethereum-lists/chains, MDN is
browser-compat-data, and a push is 30 edits.

| | Orders | One member | 250 B bodies | Chains | MDN | Push |
|---|---|---|---|---|---|---|
| Before compression | 438,259 | 254,825 | 68,660 | 85,804 | 582,197 | 11,957 |
| zstd, fastest (measured) | 129,367 | 77,997 | 16,161 | 26,959 | 52,770 | 4,979 |
| Adaptive tables (measured) | 92,544 | 57,810 | 11,946 | 25,650 | 45,662 | 4,966 |
| **Counted; a context that gains too little shares the table of its kind** | **89,200** | **55,127** | **10,878** | **23,336** | **41,668** | **4,593** |
| The same, with symbols ordered by frequency | 89,458 | 55,342 | 11,213 | 23,464 | 41,634 | 4,782 |
| ... and a shared table for each preceding byte in between | 89,232 | 55,115 | 11,203 | 23,080 | 41,181 | 4,611 |
| ... and a count of 16 instead of an estimate of the gain | 89,663 | 55,415 | 11,212 | 23,638 | 41,997 | 4,827 |
| Ordered, with contexts that ignore whether there is a prediction | 91,561 | 56,494 | 11,424 | 23,560 | 42,110 | 4,664 |
| Ordered, with contexts that ignore the second last byte | 96,257 | 59,270 | 12,327 | 24,076 | 42,590 | 4,749 |

The guess was that sending tables would cost bytes and save time. It saves both: the tables of the orders take 6 KB, and learning them had taken 11.
A count is sent as 0.7 times its square root; factors of 0.5 and 1 were within 0.5%. Entropy coding of the tables would save 0.4 KB, and was not built.

## Result

"Count the probabilities of lzp over the whole batch" (784ae8d). Mean processor time of 28 interleaved runs with a cold cache, on a busy machine.

| | Bytes | Encode, ms: adaptive; counted; zstd | Decode, ms: adaptive; counted |
|---|---|---|---|
| Orders | 89,306 | 5.1; 4.3; 2.9 | 15.2; 7.6 |
| Chains | 23,386 | 1.7; 1.8; 0.9 | 3.9; 1.7 |
| MDN | 41,619 | 2.9; 3.0; 1.9 | 6.3; 3.3 |
| Push | 4,736 | 0.37; 0.33; 0.18 | 0.73; 0.29 |

A catch-up in the `lan` storm fell from 146.7 to 142.8 KB. The hub gained much less time than expected, because the parse is 40% of the encoder: 45
instructions for each of 229,000 tokens. Keeping the next two bytes beside each position spares a read of the history, and gained nothing measurable.
Half as many positions cost 0.9 KB and gained no time. Even zstd would save only a third.

## Whole documents on a slow link

On whole orders `lzp` takes 27% fewer bytes than zstd and 1.6 times the time. A server now uses it for a tablet whose first pass over the feed has run below 500 KB/s (6af2eea).

| `cellular+new+uniform`, 10 tablets, one run on a busy machine | p50, s | KB | Hub CPU, ms | Tablet CPU, ms |
|---|---|---|---|---|
| zstd | 19.8 | 2,071 | 195 | 795 |
| **`lzp` once the link has proved slow** | **15.4** | **1,571** | 256 | 954 |
