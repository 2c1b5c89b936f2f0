# Merging pruned revision trees

## The problem

A tablet holds generation 60. The hub holds 801 to 900 and has pruned the rest. Whether 60 is an ancestor
of 900 or an offline edit cannot be read from the two paths: both cases look the same. CouchDB keeps both
leaves, so an idle tablet creates a conflict, and a document deleted at 900 comes back as the winner.

## Rules compared

`TestAlternativeRules` runs each rule on the production `State`, over the same random histories, and
compares the end result with an unpruned edit graph. A history has 3 to 6 replicas with `revs_limit` 1 to 6
and 80 steps: 40% bursts of 1 to 4 edits, 50% one-way syncs, 10% restarts (a sixth of them on an empty disk,
up to a sixth on an old one). Then all pairs sync four times.

```sh
go test ./internal/revtree -run TestAlternativeRules -v -histories 10000
```

| Rule | Lost an edit | Ended with a false conflict | Leaf sets differ |
|---|---|---|---|
| Paths only (CouchDB) | 0 | 8,327 | 6,721 |
| Paths, and a leaf below another leaf's oldest id is taken for its ancestor | 9,996 | 41 | 2,760 |
| Summary, writer id kept across restores, both guards on | 1,349 | 387 | 0 |
| Summary, one leaf not delivered in 1 merge of 20 | 9,207 | 34 | 4,197 |
| Summary capped at 4 entries, keeping those that leaves refer to | 0 | 2,812 | 272 |
| **Summary** | **0** | **0** | **0** |
| Summary, edits drawn from 3 bodies so that replicas often make the identical edit, no fingerprints | 0 | 3,086 | 0 |

What the rows say:

- **The guards do not make a stored writer id safe.** With both on, 13% of histories still lost an edit. A
  reused counter is invisible once the restored node has caught up with its old count, or when a third node
  does the merge. So the id is drawn at every open, at about 10 bytes per open that edits the document
  ([storage-over-time.md](storage-over-time.md)).
- **A partial merge is the worst defect available**, because the summary then claims the missing leaf was
  superseded and deletes it everywhere. The API makes it hard to write: a merge decides the outcome for every
  leaf, calls `Admit` once with all new leaves, and only then changes anything. The fault stays on during the
  final syncs of that row, which is why so many histories also differ at the end.
- **A cap trades bounded metadata for divergence**, even when it protects referenced entries.
- **The last row is the limit of dots.** It is an extreme rate of identical edits, but the same happens to any
  revision that passes through a stock peer. [fingerprints.md](fingerprints.md) covers it.

The rejected rules stay in the test suite, since they prove that the property tests can fail.

## One path per leaf, and no tree

The obvious structure is a forest of nodes with parent pointers. `State` instead gives each leaf an immutable
byte string of its ancestors' hashes. This was chosen on reasoning, and the forest was not built:

- Nearly every document has one leaf. Its stored bytes are then its in-memory form and its wire form, so the
  hub answers a basis by copying two slices: 0.5 µs for a 2 KB document, 0.7 µs with a full 100-id path, and
  no allocation (`BenchmarkEncodedTransfer`).
- Pruning is truncation. There is no parent pointer to dangle and no root to re-join, which is where
  CouchDB, PouchDB and Sync Gateway have each had defects.
- The cost is that branches repeat their shared trunk: 2,000 siblings hold 3.4 MB of paths where a forest
  holds 34 KB of hashes. Compression removes that on the wire. Disjoint paths cost 3.4 MB in either form.

## Defects found by the tests

| Found by | Defect |
|---|---|
| Path fragments in random order | A path whose tip was already known extended a local root, but was not itself joined to the older local ids, so the two roots stayed apart. Leaves were right; `_revs_diff` would have asked for known revisions. |
| The scenario for the generation guard | The sender omitted the body of a leaf that the receiver's summary covered, so the guard had no body to keep. The sender now sends it unless the receiver has a higher generation. |
| `FuzzMergeTransfer`, after 22 s | With a forged summary, the guard kept both a local leaf and an incoming ancestor of it. |

The first fuzz runs looked clean and were nearly empty: Go spent the time minimizing each new input, at 0
executions a second. `-fuzzminimizetime 5x` gave 30,000 a second.

## Limits and convergence

A limit on leaves or summary entries cannot be enforced by a merge without breaking convergence, since two
legal states can have an illegal union. No limit at all lets one device exhaust a hub's memory. The compromise
has two levels: a local write stops at the limit, and a merge at four times the limit. Four replicas can each
fill a document alone and still converge; five cannot, and the document is set aside with nothing lost.
That let one device block a document for everybody; [defective-devices.md](defective-devices.md) has what replaced it.
