# The first sync of a tablet

## Problem

A new tablet on the cellular link needed 17 s for its 3,000 orders, and got the oldest first. Its user could not work before the end.

## Newest first

| Option | Verdict |
|---|---|
| A separate page from a reverse scan | Not built. It needs a second kind of scan, and a list of what the ordinary one must skip |
| The whole feed in reverse | No checkpoint could move before the end, so an interruption would repeat everything |
| **Scan the whole feed first, and move 300 entries to the front** | Chosen. A page's position is already the lowest sequence that is unsent, so the protocol and the receiver do not change |

The oldest entry stays first. Otherwise an early interruption leaves the tablet with documents and no position, and its next session would be offered every id.
Above 32,768 entries the order stays that of the feed, which bounds a hub's memory. Deleted documents are not moved to the end: they are the oldest, and would hold the checkpoint at 0.

## Compression

`storm -scenario new+uniform`, 10 tablets, one verified run per row. The load average was above 100, so only the ratios of the times are meaningful.

| On a LAN | KB | Hub CPU, ms | Tablet CPU, ms |
|---|---|---|---|
| zstd, with [abbreviated ancestors](abbreviated-ancestors.md) | 2,146 | 92 | 250 |
| `lzp` throughout, in batches of 768 KiB or 1.5 MiB | 1,526; 1,501 | 116; 127 | 563; 570 |
| **`lzp` for the first batch, and then only on a slow link** | 2,074 | 96 | 264 |

`lzp` more than doubles a tablet's CPU, and tripled the time on a LAN. So a fast link keeps zstd, and misses the 1.5 MB. The first batch precedes any measurement of the link, and is always dense.

With `cellular+new+uniform`, a first sync takes 1,546 KB and 14.3 s. A tablet has 300 orders after 2.9 s at the median, and 3.4 s at most.
The benchmark counts documents; `TestFirstSyncStartsWithTheNewestDocuments` checks which they are.

## An aged crew

KB of one first sync on a LAN, one run each. The script writes 7,160 tombstones with 100 random ids each; the storm's have 6.

| Change | Workload | Before | After |
|---|---|---|---|
| Fingerprints on the paths of a wide document's tombstones | The script | 13,855 | 8,369 |
| No id for a leaf of up to 256 bytes, if the sender has derived it just now | 3,000 orders and 15,000 deleted ones | 2,283 | 2,044 |
| Both | `new+aged+uniform` | 3,462 | 3,184 |

Only a tablet that lacks the document gets such tombstones: a merge into a wide state finds an abbreviated ancestor by a scan of the leaves.

The target of 1.9 MB is missed. What remains above the young 2.07 MB is ids, which do not compress, and both ways to omit them give up a guarantee:

- **Only the parent of an old tombstone.** It would bring the script near the target. But a path links a revision with unrelated dots on every node, and this is bug 27 for resolved branches.
- **No deleted documents.** A tablet without the tombstone would take the live order from a lagging server, and keep it, since the deletion is below its checkpoint. It could not help a restored hub
  to get the deletion back. A re-creation with the original body would be an ancestor of the tombstone, and so be lost. Hints and range digests would have to omit deleted documents on both sides.
  A Bloom filter answers only the re-creation. Not built.
