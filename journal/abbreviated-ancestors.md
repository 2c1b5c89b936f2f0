# The ids of a catch-up

## Problem

The fix of [bug 27](bug-27-tablets-get-no-paths.md) gave tablets whole paths again. A catch-up grew from 147 to 228 KB, of which ancestor ids were 94 and leaf ids 14,
and the cellular median from 2.2 to 3.0 s.

## What each change gains

KB per catch-up in both directions, of `storm -scenario checkpoint+uniform -tablets 20 -hub-cores 0 -rate 10`. One run per row, each verified; runs of one build differ by about 1%.

| Change | KB | Gain |
|---|---|---|
| Before | 227.3 | |
| No tag per hash, and one byte for the ancestor that the receiver holds | 205.7 | 21.6 |
| Derived leaf ids (16.5 down), and a whole path for a conflict whose fork the server has pruned (1.7 up) | 189.2 | 16.5 |
| Fingerprints for the ancestors after the parent | 152.9 | 36.3 |

**The held ancestor.** The receiver takes it from its own path, by its generation and a byte of its fingerprint. The leaf's check covers all 64 bits, so a wrong choice only fails the entry.

**Derived ids.** [deltas.md](deltas.md) rejected this for 4.8 KB, counting only documents with one edit. But a leaf's parent is sent whole in any case, so it applies to every
leaf without attachments. The sender must know that no stock peer chose the id. Hashing at each send would cost a hub about 6 ms per catch-up (calculated), so a server hashes once
per write and keeps a bit in the stamps. The check covers the id, so a wrong bit also only fails the entry.

**A pruned fork.** Such a conflict failed as a delta ([bug 292](bug-292-delta-loses-path.md)), and took another round trip and its whole body. The tablet has just merged the server's path, so it knows that in advance.

Together, on other workloads. The cellular rows are three alternating runs of `cellular+uniform -new 0 -tablets 40 -rate 4`, at a load average of 150 to 400.

| | Before | After |
|---|---|---|
| KB with real JSON (`-corpus`, ethereum-lists/chains), one run | 67.8 | 49.4 |
| Cellular p50, s | 3.15, 3.16, 3.12 | 2.23, 2.30, 2.37 |
| Cellular, slowest of 40, s | 3.95, 4.22, 4.38 | 3.45, 3.00, 3.77 |
| Cellular KB, with both handshakes and more crewmates' edits | 256, 254, 255 | 182, 183, 180 |
| Tablet CPU with real JSON, ms, one run | 81 | 90 |

The median is 7.4 to 7.9 round-trip times instead of 10.5. Two are the handshake and the request, and the 160 KB of the pull need 4.3 more, so 1.7 s needs fewer bytes.

## How many bits

If a short abbreviation matched a tablet's own leaf, the connected sender could give the whole id. The hard case is that of bug 27's test. The tablet meets a second
server, the first is unreachable, and the second holds a skipped ancestor under an unrelated dot. That server must discard its leaf on the tablet's word.
If the match was a collision, the only copy of an edit is gone.

| Option | Verdict |
|---|---|
| 16 or 48 bits decide | Loses an edit at each collision. 16 bits would save a further 17 KB, and 48 bits 6 (calculated) |
| A short match only hides the leaf on the tablet, and servers decide by whole ids | Loses nothing, but the second server keeps a false conflict, and bug 27's test fails |
| That server keeps the leaf aside until it sees the whole id | Not built: a second kind of pending record, for 17 KB |
| Short matches with one long check per path | Impossible: testing one member at an error of 2^-64 takes 64 bits for each member |
| Omit the ancestors that every known server has superseded | Not built: a restored or unknown server brings bug 27 back |
| **The 64-bit fingerprint** | It already decides for every pruned id, so no new kind of collision exists, and none to simulate |

## Where they are stored

In the fingerprint blocks they would cost a tablet a key for each pulled document, and be evicted within its 256 KiB. So they stay in the path, as an opaque hash that no
peer can produce, and are joined and pruned like any id. Every path that leaves the node or is shown ends before the first of them. A server that gets such a short path requests the
fingerprints, as after pruning, and an export has them too. The parent stays whole, because a server verifies a carried leaf by it, and the derived id needs it.

## Who still gets whole ids

A stock peer links revisions only by whole ids. If a tablet carries a short path to a server, a PouchDB client of that server shows a false conflict. So a fleet abbreviates
only while no server, and not the tablet itself, has a local document, which every replicator writes. Servers pass that on in `Hello` and in acknowledgements, and remember it.
Such a fleet takes 189 KB. What remains: a stock peer's first contact with a fleet can meet short paths, which matters only if it holds older revisions from an export.

A history finds the base of a conflict on the paths, so there conflicted documents keep whole ids.

## Why not 130 KB

One pull of 961 documents, from a dump of its columns. Text and structure are estimates, from bzip2 and the total.

| Part | KB |
|---|---|
| Text, whose entropy is 45 | 77 |
| Fingerprints | 23 |
| Parents | 10 |
| Structure | 9 |
| Checks; anchors; references | 8; 6; 2 |
| Handshakes and frames; the push | 9; 8 |

Not built: one check per segment saves at most 4 KB, and one failed entry would leave it unverifiable. Anchors of one byte save 3 KB, and make the search exponential once
an edit deletes more than 256 bytes. The rest is the text, where only a trained model gains, and that loses on real JSON.

## Bug 650: a replicator without a local document

Not every replicator writes one. PouchDB 9 with `checkpoint: "target"` or `false` pulled 60 orders from a hub, and six edits later from a tablet: all 60 became false conflicts. With its default, none did.
A node now also notes `_revs_diff`, and a read with `revs=true&latest=true`, which replicators send and `export` does not. `_changes?style=all_docs` was rejected as the sign: the storm and the fault tests read it, and would have stopped covering abbreviated paths.

## Bug 732: paths that precede the first replicator

A tablet requests them again, once. [Its entry](bug-732-paths-before-the-first-replicator.md) has the cost.
