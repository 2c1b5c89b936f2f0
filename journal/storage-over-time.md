# Storage over time

Three things can grow while a document is edited: its paths, its summary, and the engine's dead versions.

## Edits alone cost nothing

With three writers and `revs_limit` 100, the metadata is 1,751 bytes after 1,000 edits and 1,756 after 100,000
(`TestMetadataDoesNotGrowWithEdits`). The five bytes are longer integers.

## A year of a hot document

`go test ./internal/revtree -run YearOfHotDocument -v` simulates 300 edits a day at a depot that restarts
daily, and two offline branches a day of three edits on average, each by a new writer id and resolved the next day.

| Day | Generation | Leaves | Summary | All metadata |
|---|---|---|---|---|
| 30 | 9,000 | 58 | 99 entries, 0.9 KB | 99 KB |
| 365 | 109,500 | 717 | 1,218 entries, 11 KB | 1,243 KB |

The summary, which is never trimmed and was the expected problem, is 1% of the total. The rest is the tombstones
of resolved conflicts, each of which pins 100 ids. It grows by 1.7 KB per resolved conflict without bound, up to
the leaf limit after about 70 years at this rate. It does not slow edits or incremental sync
([wide-documents.md](wide-documents.md)); a new replica downloads it once.

## A shorter path for losing tombstones

A cut at the fork has since replaced this decision; see [aged-history.md](aged-history.md).

Native sync does not need those ids. A stock peer does: it removes a branch only if the tombstone's path reaches
the leaf that it holds. The same test truncates tombstone paths and feeds a paths-only peer once a day. One
branch in five is edited further before it is resolved.

| Ids kept per tombstone | Metadata after a year | Resolved branches still live on the stock peer, of 716 |
|---|---|---|
| **100 (`revs_limit`)** | 1,243 KB | 0 |
| 20 | 271 KB | 0 |
| 10 | 150 KB | 4 |
| 5 | 88 KB | 50 |
| 2 | 52 KB | 137 |

A limit of 20 looks free here, and was still rejected. The zero comes from the model's short branches. A branch
that a partitioned depot extends 20 times before it is resolved, which is under two hours for a hot document,
would stay on every stock peer as a conflict that CouchDB itself would have removed, and can be the winner there.
That is a wrong answer, against a saving of 1 MB per hot document and year. An operator who wants the saving can
lower `revs_limit`. The variant was in the test until 8befaf7. (In every row the stock peer also has 191 false leaves on the
trunk, from syncing less often than every 100 edits. That is CouchDB's rule, and no tombstone affects it.)

A first attempt applied the limit only when the tombstone was written, and saved much less (477 KB at 20): the
path of each later branch overlapped the tombstone's, and the merge extended it again.

## Disk use levels off

`go test ./internal/store -run DiskUseLevelsOff -v -steady-edits 500000` rewrites 500 documents of 2 KB 1,000 times
each on the tablet profile, without any call to compact. That is 1 GB of bodies. Peak directory size in MB, in
each twentieth of the run:

```
6.9 7.4 8.3 8.3 8.4 8.5 8.4 9.5 8.5 8.8 8.5 8.6 8.7 8.7 8.2 8.7 8.9 8.9 8.9 9.7
```

Paths are full after the first tenth. Fingerprints ended at 250,500 bytes, within their budget of 262,144.
