# Ids outrank counters

**Problem.** A wrong or repeated counter discarded a leaf without a descendant (bugs 22, 25). Missing fingerprints kept one that has a descendant (26, 103, 70, 319).
A server that lacked 50 fingerprints received all of them: 273 MB for 2,000 aged documents, where 0.3.0 received 3.5.

## Design

- **Gaps.** A document stores its open roots, which are known ids with an unknown parent, and a floor for expired, damaged and format 4 fingerprints.
  A counter discards a leaf only if it is a known ancestor or its generation is in a gap. A floor alone was rejected on paper: a merge cannot lower it, so a hub would inherit each tablet's.
- **Requests.** The receiver sends the count and sum of its ancestors for ranges of doubling size. The sender returns the consecutive run that explains a difference, or the range.
  A refused transfer of up to 32 KiB waits in memory, so its path is not sent twice.
- **Discards by a counter** store the fingerprint with its top bit inverted. As plain evidence it would erase the leaf on a node that has refuted the counter.
- **Own leaves.** A tablet lists its writer ids, and keeps an unacknowledged leaf even in a gap. Servers do not: a tablet that carries pruned edits sends the same bytes as a defective one.
- **Remaining gaps** make a server ask each other server once in each epoch, and at an equal offer. This replaces the fingerprint offers.
- **Retention.** Servers ignore `fingerprint_mib`, and keep 90 to 180 days or 16,384 generations. Tablets evict whole documents, except those with unacknowledged edits.

## What the simulation found

The first version failed 4 of 1,200 seeds. The alarm for a refuted counter was the useful signal: without a defective device, it means that a node overstates its knowledge.

| Seed | Cause | Fix |
|---|---|---|
| 1033 | An empty node took a leaf without a path for an imported one, and requested nothing | The exception is gone. An imported document costs each server one request |
| 1045 | The reply omitted the state that the receiver had kept, but became a staged transfer, which outlives that memory. The edit stalled | A staged transfer is requested without that reference |
| 2333 | Two fingerprints with an inverted top bit have the sum of the plain ones, so the sender omitted both | The sum is of mixed values |
| 218 | An old acknowledged leaf counted as unacknowledged, since the document had a later edit, and the only hub had lost its descendant's id | A dot of another writer proves an upload |
| 2086 | The child of a leaf skipped the lookup, so a pruned id returned for good. The stricter checker found it | Every leaf below the highest generation is looked up |
| 2568 | A pending record kept a reply that omitted what the depot had, and the hubs replayed it as complete | A reply states its scope, and a record needs a whole one |

A wrong guess about 218 was that a guard had overruled a fingerprint. Logging each merge's outcomes with the gaps on both sides found each cause in one run.

## Measurements

| | Before | After |
|---|---|---|
| Bytes for each document of 16,500 generations, to a hub that has missed 150 edits | about 136,000 | 3,395 (3,326 at 300 generations) |
| KB for each catch-up with a checkpoint, `lan+uniform` storm of 30 tablets, three alternating runs | 237, 242, 232 | 235, 229, 234 |
| Hub CPU ms for each catch-up, in those runs | 74, 67, 72 | 78, 72, 70 |

The first figure before is the 273 MB above, divided. The machine was too busy to compare latencies. Disk use was not measured.

## Checkers

After convergence, no leaf may be an ancestor of another unless a truncated stock path lies between them, or a server has lost its disk (seed 330005065). Before, an identical edit, any import or a defective writer excused it.
During a run the first two still do, since a node may get the fingerprint later; a defective writer excuses only what it wrote, or a document whose guard has fired.
`checkFingerprints` now applies to every server and to three quarters of the tablets, with no exception for a defective writer or the child of a leaf.

## Limits

- A counter with a valid checksum still erases an uploaded leaf in a gap, and a device can open a gap with a leaf that has no path. Its write grant allows the same result.
  The simulation's defective device sends such a counter only by chance; the property tests in `revtree` repeat dots.
- A tablet that has missed an acknowledgement keeps its edit as a conflict if its server lacks the descendant's id. It ends at a server that has that id.
- Bug 6 stays. A rebuild must delete the fingerprints of a document that has lost a leaf, because a peer's ancestor of that leaf may be its last copy.
