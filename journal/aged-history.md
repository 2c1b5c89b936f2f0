# The cost of an aged fleet

After a year a hot document has 716 resolved conflicts and 1,000 writer ids, and a crew has ten deleted or reassigned
documents for each live one. No leaf may be removed, and no version vector trimmed.

Storm figures are KB per catch-up from `go run ./bench storm -scenario aged+uniform -tablets 10 -new 0.1 -busy 0 -hub-cores 0 -rate 20`,
with one run per row unless there is a range. A run has 7 tablets with a checkpoint, 2 roaming and 1 new, so the roaming column is noisy.

| | Checkpoint | Roaming | First sync |
|---|---|---|---|
| 0.1.0 | 1,098 | 2,303 | 15,953 |
| Pushed pages, before this work | 425 | 834 | 15,296 |
| Tombstones end at the fork, longer reach of sketches, no paths toward tablets | 271-275 | 495-676 | 2,848-2,951 |
| Removals as hashes, and the hint's sum corrected | 204-210 | 226-238 | 2,931-2,941 |
| Young fleet (`lan+uniform`) | 133-135 | 140-144 | 2,065-2,084 |
| **Aged against young; the target is 1.5** | **1.54** | **1.6** | **1.42** |

The storm was not run for each change of the third row. The sections give what each gains alone, where that was measured.

## A losing tombstone ends at its fork

[storage-over-time.md](storage-over-time.md) rejected a fixed limit for tombstones, because a branch longer than the limit stays
live on stock peers. Cutting at the fork has no such case (8befaf7).

| | Before | After |
|---|---|---|
| Table bytes per five-edit conflict whose fork is 150 edits old (8,000 conflicts, compacted, against none) | 1,772 | 195 |
| Metadata in `TestYearOfHotDocument` | 1,243 KB | 102 KB |
| There, false leaves on a stock peer: resolved branches; trunk | 0; 191 | 0; 191 |

**Finding the fork.** The winner's path shows it for 100 edits, which is eight hours of a hot document. After that a fingerprint does:
one lookup of the oldest id, then a binary search. Two other sources were rejected on paper:

- *Counting the new dots of the sender.* A stock peer's path of five revisions has one dot, so this cuts into the branch.
- *Another tombstone's path.* Two tombstones of one branch would each leave their shared ids to the other.

Without evidence the path stays whole. A large hub keeps fingerprints for hours, not weeks, so **most tombstones that an
earlier release stored there will not shrink.** New ones depend on fingerprints less, since a tablet receives no ancestors and so
uploads little more than its own branch.

**Traps.**

- The trunk must be a live winner that retains the ids. If the document is then deleted, the short tombstone can win, and cutting
  the other against it would lose the trunk: a stock peer would keep the document alive.
- `_revisions` would differ from CouchDB's in small trees, so reads continue a path along the others.
- One guard keeps a covered leaf if every surviving path passes its generation. A short path would have disabled it.
- Each edit of the winner extended the tombstone again. That was foreseen, but not that a *sibling's* deletion does the same:
  resolving 2,000 branches went from 0.1 s to 42-77 s, with every test green. `bench wide` showed it, and c925b3d restored 0.09-0.13 s.

What is given up: a stale trunk revision was sometimes recognized only because it lay on a tombstone's path. That now takes a fingerprint.

## Catch-up of a wide document

Three weeks bring 41 tombstones and about 57 writer ids, and a sketch lists 50 differences. Beyond that both sides list everything.

| Option | Verdict |
|---|---|
| Push a delta by stamps, as for narrow documents | Not built. It would save a round trip. But the receiver must prove that it holds every unchanged element, and one with offline edits cannot without the old values of its own entries |
| A sketch four times as large | Not built: 46 KB of upload for ten documents, and a new capability |
| Leave out the leaves above the receiver's generation | Not built: writer ids have no order, and late branches have old generations |
| **Number each element's last change, and take the newest out of the sender's sketch until the rest can be listed** | 8f154b7. No change of the protocol, so older receivers gain too. A wrong number only fails the search |

Paths then dominate the reply, and a tablet without stock peers needs one only if its own leaf is on it. In
`TestAgedDocumentsCostOnlyTheirNewTombstones`, omitting them takes the first sync from 153 to 26 KB and the catch-up from 52 to 18.
3c0bd31 also omitted the paths of conflicting live leaves in a whole transfer. That saved nothing in an aged document and lost
history that the tablet shows, so f5c2dde took it back.

The search works in one direction only. A tablet that answers the hub's sketch just before it merges the hub's reply lacks 100
elements, and is refused: 79 KB instead of 18, in a quarter to two thirds of the runs. Holding the push until the pull has merged would make one
document wait for another. A server instead repeats its sketch once, which costs 23 KB and the same extra round trip.

## Removals

A reassigned document enters its former channel's feed at each change: 4,500 offers of about 20 bytes per catch-up. Skipping those
that a tablet has already heard of needs the sequence of each departure, and the proof that no hidden copy depends on a later
offer. A 36-bit hash changes no rule of dropping, and saves about 65 KB (5a78f3a). The tablet scans its ids once per segment.

Roaming had a second cause. A document that was skipped in one scan of the feed and changed before the last stayed in the
server's sum, so the hint counted as wrong.

**What remains of the 72 KB,** estimated: 18 KB of hashes, 12 KB of sketches, 12 KB of new tombstones, and the whole bodies and
sketches of the hot documents in both directions. A wide document also still costs a round trip more than a narrow one.

## Reads and edits

130 aged documents do not fit a depot's cache, so most requests decoded 716 leaves. A read or plain edit of the only live leaf now loads
that leaf and the version vector. The digest cannot verify such a state, and a lost counter would repeat a dot, so the head stores a sum of the
vector's entries. A document of an earlier release gets that sum at its next write.

| CPU per request over 130 documents with 1.2 MB of paths each, ms | Before: aged; young | After, two runs: aged; young |
|---|---|---|
| GET | 3.63; 0.33 | 0.29-0.34; 0.24-0.35 |
| PUT | 4.46; 1.28 | 1.02-1.09; 0.80-1.00 |

These documents have one writer id, so the figures omit the first read of a long version vector. Sync still loads the whole state.

## Twenty years of writer ids

Every restart of an app that edits a document adds a writer id. Avoiding that means reloading an id from disk or trimming the
vector, and both lose edits. What failed was the quota: above 200,000 ids a device could add 3,125, and no more until its server restarted.
Quotas now last 30 days (625caf1), so one defective device needs 34 years to reach the ceiling.

The bound is then the 1,200,000 ids that a new node accepts: 160 a day for twenty years. With 1,170,000 ids, a first sync moved 12.9 MB, and
a catch-up with a conflict 3.3 KB. The test process with both nodes held 656 MB, so such a document breaks a tablet's memory target long before.

## Deleted documents: not changed

15,000 deleted documents add 433 KB to a first sync of 1,516 KB, or 29 bytes each, and 45% to the hub's CPU. Skipping them was rejected:

- A tablet that creates such an id again would write generation 1, not a child of the tombstone. If the body equals the
  original's, that revision is already an ancestor, and the acknowledged write disappears.
- Hints and range digests would have to omit deleted documents, and could then miss a difference between two tombstones.
