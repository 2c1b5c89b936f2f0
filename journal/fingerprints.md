# Fingerprints of pruned revisions

## The problem

A summary recognizes a superseded leaf by its dot. A revision pushed by PouchDB has none, and the same edit
made on two nodes has two unrelated ones. If the id is already pruned, the revision comes back as a conflict,
or as the winner over a deletion. In the model of [pruned-merge.md](pruned-merge.md) with frequent identical
edits, 3,086 of 10,000 histories ended with such a conflict. Only a trace of the id itself can help.

## Layouts considered

Only the last was built; the others were rejected on paper.

| Layout | Why not |
|---|---|
| A key per fingerprint, and a log for eviction | Two keys written and two deleted per edit, and tens of bytes of key for 8 bytes of content |
| A ring in memory | The budget becomes resident memory, a lookup is a scan, and a crash loses the newest ids |
| A fixed table of slots, newest overwrites | Loses ids long before the budget is reached, and cannot be cleared for one document |
| Inside the document's record | Every read and rewrite of a hot document pays for it |
| **A key per document and 64 generations** | |

A revision id carries its generation, so a lookup is one point read of one block. An edit that prunes reads
and rewrites that block, 256 bytes on average, in the document's own batch. A key holds at most 256
fingerprints, so that thousands of branches at one generation cannot make it large.

At first a full block discarded its oldest entries. That was wrong: 256 is only four branches of 64 generations,
so five hot branches lost ids while the budget was nearly empty. A block is now a trie of such pages. A full page
passes a fingerprint to one of four children, chosen by its next two bits, and a lookup stops at the first page
that is not full. A document with up to four branches still costs one read, and 2,000 branches cost about six.
A linear chain of pages would cost 500, and one unbounded value would rewrite 1 MB per edit; neither was built.

| Branches, each edited 200 times; a stock peer then sends the old leaves | False conflicts, one page | Trie |
|---|---|---|
| 5 | 5 | 0 |
| 100 | 100 | 0 |
| 2,000 | 2,000 | 0 |

The root page is the oldest, so eviction by age would delete it first and orphan the others. A page therefore
counts as being as recent as its newest descendant.

Eviction has no log. Each block records the sequence of its last addition. When the growth since the last
scan could have exhausted the budget, one goroutine scans the blocks and deletes the oldest until a quarter is
free. Deleting a fingerprint is always safe, so this needs no document lock and no crash recovery. Usage can
exceed the budget by what is committed during one scan.

Keeping a fingerprint is not always safe: it asserts that the stored state holds a descendant. It is deleted
when the document is dropped or replaced after corruption, even while the feature is disabled
(`TestDropDeletesFingerprints`), and `_revs_diff` answers from one only after it is durable.

## Cost

`go test ./internal/store -run '^$' -bench Fingerprints`: 250 documents of 2 KB past `revs_limit` 100, edited
in batches so that fsync hides nothing. Every edit prunes, which is the worst case; a document within
`revs_limit` pays nothing.

| | Off | On |
|---|---|---|
| Bytes logged per edit | 4,148 | 4,434 (+6.9%) |
| Bytes stored per pruned id | 0 | 8.4 to 8.6 |
| Share of the process's CPU profile in `writeFingerprints` | | 5.8% (5 µs per edit), of which 4.8% is the point read |
| Wall time per edit, three alternating runs on a saturated machine | 83, 45, 48 µs | 79, 70, 77 µs |

The wall times vary more between runs than the profile can explain, so they give only an upper bound of 1.6×.
The profile share leaves out the extra key's memtable insertion and compaction.

## Decision

On by default: 16 MiB per database on servers, 256 KiB on tablets, `Options.FingerprintBytes` to change it. A
few percent on hot edits buys protection from the failure that the product exists to prevent, for stock
clients too. The budget is small against the full fleet: 40,000 hot documents at 300 edits a day fill 16 MiB
in about four hours, and three weeks would need 2 GB. A hub that serves stock clients at that scale needs the
larger budget. Native sync needs none: the property tests pass without fingerprints.
