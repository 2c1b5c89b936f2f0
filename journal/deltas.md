# Deltas without the receiver's revision

## Problem

A returning tablet finds 900 of its 3,000 orders changed. Release 0.1.0 sends their whole bodies and every intermediate revision id: 757 KB, or 6 s of a cellular link before any loss. An edit changes a timestamp and a few members, so most of those bytes are already on the tablet.

The usual delta needs the receiver's version. A hub has pruned it, and asking for it costs a round trip and an upload. All that the hub knows for free is the tablet's checkpoint, which is a lower bound: the tablet may hold something newer.

## Designs

A prototype compared seven designs on generated orders and on the git history of MDN's browser-compat-data. Bodies only, after zstd:

| Design | Orders, KB | MDN, KB | Stored per order, B | Of 900, failures if the receiver is newer than assumed |
|---|---|---|---|---|
| Whole bodies | 599 | 303 | 0 | |
| A stamp per JSON member | 96 | 54 | 125 | not run |
| **A stamp per range of bytes** | 101 | 62 | 54 | **0** |
| A chain of edit offsets, up to 1 KiB | 99 | 55 | 113 | 335 |
| Reverse deltas, up to 1 KiB | 123 | 64 | 308 | 273 |
| Hashes from the receiver | 226 | 305 | 0 | |
| A log of every edit | 350 | 62 | 2,767 | not run |

Offsets are right for exactly one old version, so both chains fail for a tablet that is ahead of its checkpoint. Member stamps parse JSON on every write (52 µs against 16) and every send.

The product's code was then compared with the one design that stores nothing, and with a diff against the body that the receiver really holds ("Compare stamps with the receiver's hashes and with the true base", cfc6389). These are other histories than the prototype's. Chains is 570 files of ethereum-lists/chains.

| Bodies only, KB after zstd | 1-3 members | 1 member | `rewrite` | Chains | MDN |
|---|---|---|---|---|---|
| Whole | 571 | 533 | 478 | 52 | 173 |
| Receiver's hashes, best of three piece sizes, both directions | 258 | 203 | 404 | 33 | 140 |
| **Stamps** | **113** | **70** | **307** | **14** | **46** |
| Diff against the true base | 113 | 70 | 307 | 14 | 48 |

Knowing the base would gain nothing. The hashes also need a round trip, and their 16 bits collided in up to 14 of 900 documents.

## How it works

A commit compares the new encoded state with the old one, so no write or merge path knows about stamps. Each range of a body, each version vector entry, each leaf's header and its attachment list has the local sequence at which it last changed. An entry sends what is stamped after the base.

An unchanged range travels as its length and a 16-bit hash of its ends. The receiver scans its own body for that hash, backtracks on a false match, and accepts the result only if a 64-bit check of state and body agrees. Anything else becomes an ordinary request, so stamps need no durability, no repair and no agreement between nodes.

Decisions that differ from the prototype:

- **The newest stamp is symbolic.** A commit gets its sequence after its records are encoded. The prototype's plan, the next free sequence, is too low whenever commits overlap or a page ends inside a batch, and each such entry would fail. Code 0 means "this record's sequence", and the next write resolves it.
- **No stamps means that everything is new.** That one rule covers records of formats 1 and 2, new documents, documents that enter a channel, and stamps that do not parse. A document that was never edited stores nothing extra.
- **The diff indexes 16-byte windows** and keeps the longest matches that ascend in both bodies. The prototype ran Myers' algorithm on comma-separated tokens, which gives up beyond 128 differences and cannot see into a long string. The windows take linear time: 1,000 scattered changes in 1 MB of text cost under 12 KB.
- **Version vector entries have stamps.** An order's vector grows with every writer that ever touched it, and only the changed entries travel.
- **Eight marks of (sequence, generation)** tell how much path a server needs, without knowing its leaf.
- **Too many ranges raise the oldest stamps.** A higher stamp only sends more text, so no separate floor is needed per leaf.

## Omitted paths

A tablet gets no intermediate revision ids. That is safe only if its version vector shows what the path would have shown, and one revision can have unrelated dots on two nodes. So an entry fails if a local leaf is neither in it nor covered by it, and the received path does not reach that leaf's generation.

An offline edit is never covered. Sending the path would cost 1.6 KB for a hot document, and offline edits mostly hit those. Such an entry carries 16 bits per ancestor instead: a mismatch proves a true conflict. With 8 bits, about one catch-up in 30 with nine conflicts would need another round trip.

The decision is made before the document is locked. The transfer therefore names the digest for which it is safe, and the merge refuses it for any other.

What remains: a tablet that holds a pathless leaf cannot recognize an ancestor with unrelated dots that a lagging server offers. It shows a conflict until a server that has the path has merged both.
That concerns only a revision that the tablet has skipped; one that it held leaves a fingerprint. No option closes it at a bearable cost:

| Option | Objection |
|---|---|
| 16 bits for each ancestor | A match may only prove a conflict. Discarding on it would lose one concurrent edit in 65,536 |
| Whole ids, with the page or after it | The difference between 757 and 607 KB, which is more than the whole catch-up |
| Paths for documents that a stock peer has written, or from servers with stock peers | Misses identical edits, and one import or one `_local` document doubles every catch-up |
| Defer the document on a server that is behind | A true conflict looks the same, and would wait for a hub that may be lost |

## Conflicts

A delta cannot apply to a body that the tablet has edited offline. The first version sent such documents whole, and about half of a tablet's 30 edits are conflicts. Now an edit on a node with an upstream keeps the state that it replaces, as an exact reverse delta in the same record, and an entry is tried against that first. The fork survives merges until the edit is acknowledged, so a pull that is repeated after a break still applies.

The push has no such remedy: the hub has lost the bytes that its own edits replaced. The tablet therefore pushes a conflict after merging the hub's leaf, as a diff against that leaf, for about 470 B of text instead of 2 KB.

A crewmate's conflicting leaf is stamped against the hub's leaf, so it resends old bytes that the receiver may hold. Stamps relative to the fork would be right only for receivers with exactly that revision, and were not built.

## Results

`go test ./internal/delta -bench CatchUp`, one pull with zstd, all metadata included:

| KB | 1-3 members | With 120 writers | 1 member | `rewrite` | 250 B bodies | Chains | MDN |
|---|---|---|---|---|---|---|---|
| Whole states, no paths | 607 | 627 | 569 | 513 | 63 | 66 | 202 |
| Deltas, with document ids | 151 | 162 | 106 | 349 | 49 | 31 | 80 |
| **Deltas, with 2-byte references** | **139** | **150** | **94** | **337** | **39** | **30** | **74** |
| Of which text | 101 | 101 | 60 | 293 | 9 | 10 | 35 |
| Stamps per changed document, B | 77 | 94 | 65 | 89 | 49 | 54 | 198 |

No entry failed. In 3,000 entries from random histories with conflicts and deletions, one did. [delta-compression.md](delta-compression.md) takes a further 28 KB off the first column.

On a busy machine, encoding 900 orders takes 1.5 ms and allocates nothing, and expanding them takes 6 ms. Stamping three weeks of edits as one change takes 11 µs per order, and 21 µs for `rewrite`.

The same on running nodes (`bench storm -scenario lan+uniform`), both directions with TLS, 30 offline edits and the crewmates' edits. Each row adds one change:

| KB | |
|---|---|
| Release 0.1.0 | 757 |
| Deltas with references, zstd | 185 |
| `lzp` for batches of small entries | 160 |
| One batch for the whole pull, and `lzp` for the push | 147 |
| Forks | 141 |

| KB, 10 to 20 tablets | 1 member | `rewrite` | 250 B | 50 KB | Chains | MDN | First sync |
|---|---|---|---|---|---|---|---|
| Release 0.1.0 | 691 | 597 | 187 | 3,077 | 111 | 396 | 1,789 |
| Now | 105 | 421 | 51 | 75 | 39 | 96 | 2,055 |

Sharing the table of writers between the blocks of a batch saves a further 2.2 KB with 120 writers. Resolving references by a scan of the ids took half of the time of expanding, so the index is kept between blocks.

## Wrong stamps

The simulation alters a stamp in half of the changes of 30% of its seeds. That found one fault: a stamp of 0 made the encoder emit an entry that the decoder refused, which ended every session. Looking for others of that kind found a long copy among thousands, which exceeded a limit of the decoder. Both are fixed, and a fuzzer requires that every encoded block decodes.

## What did not pay

| Idea | Result |
|---|---|
| Copy only ranges of 32, 48 or 64 bytes instead of 24 | Within 1% on orders and MDN |
| A short check per entry and a long one per block | Not built: one failed entry leaves the block's check unverifiable for all others |
| Derive a leaf's id from its parent | Not built. It applies to the 300 documents with one edit, so at most 4.8 KB. The sender must know that no stock peer chose the id, which costs a canonical hash of each body that it merges or sends |
| 32-bit references | 16 bits suffice for 3,000 documents: a second candidate just fails the check |
