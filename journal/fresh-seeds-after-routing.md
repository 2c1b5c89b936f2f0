# What fresh seeds found after the switch to assignments

## Problem

About 1 in 1,400 fresh seeds failed, and any change reshuffles those of CI. Printing both routing states of every merge of the failing document found each cause.

## Bug 360: a stale copy of a creation

A server that has a tablet's revision from another sender covers the push. The tablet's channel never joins the history, so no feed carries the removal.

| Option | Outcome |
|---|---|
| The server adds the channel of a covered push | Rejected on paper: a claimed version vector would grant a right to edit |
| The acknowledgement carries the assignment | Not built. It would also end bug 500, but an acknowledgement is not durable, and a depot that forwards has no answer |
| A refetch marker from the write on | Rejected on paper: a request for every creation in every catch-up |
| A header flag, and a search of the acknowledged feed one round later | Chosen. It sends nothing unless an answer is missing |

The first version also marked hidden documents, which asked a depot that lacks the reassignment.

## Losses

| Bug | Seed | Cause | Fix |
|---|---|---|---|
| 520 | 520005993 | A depot without a subscription had one checkpoint for another depot's feed, whether it pulled or received. Only an upload has the pending records, so it skipped them, and the sender deleted them | A checkpoint for each direction |
| 521 | 520012853 | A repeated removal kept its first sequence by digest, and all eviction markers have digest 0. A tablet took a new edit for backed up | Each changing removal ends the entry |
| 522 | 521002692, 521000081 | A checkpoint passed the downloads that a tablet keeps from a foreign depot, even an empty one. The last copy was never uploaded | That checkpoint holds only for the depot's present channels |
| 525 | 522013044 | A review between the record of a displaced state and the displacing merge found it covered, and deleted it | The review skips such records meanwhile. Without the fix, 3 of 10 runs of its test fail |

## Wrong answers

| Seeds | Cause | Fix |
|---|---|---|
| 996, 3567, 523002505 (bug 523) | A client inferred a displacement from a removal without a common writer. The check excused the other cases | The removal has a flag |
| 121008608 (bug 524) | A dormant request needed no grant for a channel of its claimed source | It does |
| 520000366, 520015771, 390005231 | `Pull` replaces assignments, so a late or lagging state with an equal version vector won. Joining them would keep those that a hub has lost | A hub adds a dot when only its assignments change |
| 520007529 | A depot never learns that a migrated creation is final, because its digest stays 0 | Such a copy replaces a final one |
| 520000661, 520004437 | A salvaged state counted as a second creation | Its channels are compared with the other's history |
| 520010619 | A depot's drop cleared the request for a forwarded edit | It stays until it is covered |
| 520011619 | The push of a superseded record counted as accepted | It gets the later record's refusal |
| 521008014 | A tablet with a request ignored those of its peer | It appends those that continue its own |
| 522000776 | Any open deletion excused a mistyped channel | Only one of a later generation does |
| 702 | A retained document's new sequence made its marker pending, which issued another | The removal is ignored until that sequence is acknowledged |

## Changed checks

Each now allows an outcome that the manual states.

- A move may be only a listed conflict if a depot does not serve its source, if it corrects a creation beside another edit, or if the depot's own creation loses.
- A restricted node's move of 0.4.0 that outranks a concurrent one may wait in the quarantine. Overruling it could undo another hub's move, which has the same bytes.
- A depot may repeat the hubs' refusal of an import, and a substituted channel may cause a drop.

## The remaining seeds

| Seed | Finding |
|---|---|
| 523000833 | Bug 642 |
| 524001735 | Bug 641 |
| 524011417 | Bug 643, open |
| 521019750, 524001554 | Bug 6: a rebuild that loses a live leaf keeps pruned ones. Open, and the model does not excuse it |
| 523004230 | A restored tablet called an uploaded edit unacknowledged, and the emptied hub had a gap, so the guard kept the leaf, as the manual states. The check expected the id of a child that only the lost disk had |
| 524003496 | The model knew that an imported move may not apply, but not that of an ancestor on its path |
| 522008826 | The simulated link delivered a write of 32 KiB at once, after 500 ms, so the watchdog ended every ordinary session. Slow links now deliver ten parts a second. Each resumed session fetched the same staged removal, and ended before it had repeated the request. That loop needs a removal larger than a frame, and is not fixed |
| 522009001, 380019330 | A tablet keeps a hidden copy of a displaced creation. The first preceded the fix of bug 523, and passes since. The second is not diagnosed |
| 524007010 | A replaced hub served before the depot's next attempt. It preceded the depot's polling without a session, and passes since |
| 523008911, 522008257, 524001961 | A replaced or restarted hub serves too early, or never. Not diagnosed |
| 640000194 | A false conflict after convergence, in a document with wrong counters from a defective device, and a tablet without a fingerprint budget. Not diagnosed |

## Seeds before the release

Three of the first 15,000 seeds from 730000001 on fail at 43a70334. Seed 731000708 is one of 975 with a changed configuration: few documents, a defective device, and tablets without fingerprints.
That was an attempt to reproduce 640000194, which passes at d5b3d7ef and at its parent, and whose trace was not kept. It stays undiagnosed.

| Seed | Cause | Fix |
|---|---|---|
| 730002248 | A rebuild revived an earlier leaf | [Lineages](bug-6-rebuild-of-wide-document.md#in-050) |
| 730007174 (bug 731) | A hub in its first epoch was cloned, and a peer saw the clone's later state. The hub's new replica id was that epoch's id again, so each pull found it old, and began another recovery without a delay | The new id is the sum of the old one and the epoch's |
| 731000708 (bug 730) | A depot takes a push without the assignments that do not hold, such as a second creation. Its copy has the hub's version vector, so it replaced the whole state on its clients, and the digests differed for good | A hub adds a dot when a client pushes such a copy, and so sends its state again |
| 737000078 with `-authentication` (bug 733) | A hub with upstreams instead of peers started on an empty disk, reached nobody, and issued credentials. By its count of records it then took itself for the first hub of a new fleet, kept serving, and accepted a revoked token with the key from a restored hub | An empty hub that lacks the key of its own token catches up first |
| 740005122 (bug 734) | A hub's record of a displaced state replaced a peer's. That peer got the deletion before the new record's attachment, so only one hub held an edit that two had confirmed | Such a record replaces none. Deleting the earlier one once the peers hold the later one was rejected on paper: each review would compare all pairs |
| 740010476 (bug 735) | A hub that still downloaded the winning creation got a peer's record of the losing one. Its document covered that record, and the peer had once acknowledged the document, so it deleted the record everywhere, and held the only copy | Such a record stays until the document changes. If a copy of it arrives after the release, it remains, unlisted, until the next change |
| 740010814 (bug 736) | Both sides read the register of an earlier move, probably because an inflated counter had erased the entry of a tablet's unsent one. A push then omits that move, and a pull keeps it | Fixed later, with [bug 1260](bug-1260-restatement-hides-a-migrated-move.md). Omitting it in a pull at equal registers passed the seed, but could also omit a move that `renumberMove` has raised |
| 742006261 | A release made the hub accept a second listed record before its own release, and the check called its leaf a leak | The check notes the leaves of each listed record at the first release of its document. A first version took their union, which omits an ancestor, and failed seed 743005098 |
| 743002036 | A tablet had uploaded its edit only ad hoc, and got the descendant from another tablet, which never had the id. The guard kept the leaf, as the manual states, and the check expects that only after a server's lost disk | The check also expects it on a node to which a tablet has sent ad hoc |
| 743003749 (bug 737) | A rebuild had only tombstones without channels, and derived a creation that matches no other | Open. Letting such a creation match any would let a client claim one |
| 730009271 | A stock peer brought a descendant of an unsent move to a tablet without the document. That is a creation request, which moves nothing, so the tablet rightly hid it | The check expects that, as it does after a truncated path. A second model agreed, and a store test has the outcome |

For bug 730, keeping a client's final creations at an equal version vector was rejected on paper: it would also keep those that a hub has lost.

**Seed 744002951 is an open leak ([bug 738](bug-738-depot-misses-a-migrated-move.md)).** A tablet of 0.4.0 and a depot moved an order concurrently under number 1, and the hub made the tablet's move final. That depot did not reach the hub for minutes,
and took another depot's push, with two further moves. It did not adopt the final move, probably because `ReconcilePush` omits a migrated move that is not above its own number. So it kept the
later moves as overruled, stayed with its own channels, and sent a former crew the body of the last move.

| Commit | Seeds from | Count | Failures |
|---|---|---|---|
| 43a70334 | 730000001 | 15,000 | 730002248, 730007174, 730009271 |
| With the fixes of bugs 6, 730 and 731, before 1f6ac865 | 734000001 | 4,300 | None |
| 1f6ac865 | 740000001 | 10,900 | 740005122, 740010476, 740010814 |
| 7ef557bf | 742000001 | 7,000 | 742006261 |
| With the fix of bug 735, and the first version of the release check | 743000001 | 6,725 | 743002036, 743003749, 743005098 |
| bc32f111 | 744000001 | 4,625 | 744002951 |

The commit of the second row also ran 1,500 merge seeds, 300 group seeds and 225 small-disk seeds without a failure, and 300 authentication seeds with one. After the fix of bug 733, 400 more passed.
42 unreliable seeds pass at bc32f111.

## The release's code

Of 10,000 default seeds from 750000001 at 30c4fc73, four fail. Only the ends of their traces were read, and none has a test. Each replays there with `-replay`.

| Seed | Failure | What preceded it |
|---|---|---|
| 750005497 | A leak (bug 692) | A move of 0.4.0 was unsent, another tablet created the same id, and the only hub restarted empty |
| 750003572 | A wait for two hubs succeeded with one copy (bug 693) | The other hub had restarted with an old disk 1.8 s earlier |
| 750003527 | A hub was not ready 90 s after a disk replacement (bug 694) | Not read |
| 750005579 | A false conflict | A rebuild of a document with over 16 leaves, so probably the remainder of bug 6 |
