# Where a document lives

## Problem

Routing and read access followed the union of all live leaves. One offline save of a reassigned order therefore left it with both crews,
and a former holder read the new crew's body by creating the id again. An offline edit also revived a cancelled order with no conflict listed.
[dropping.md](dropping.md) has the earlier rules; `docs/dropping.md` has the present ones.

The rule is a register `(number, channels)`: the highest number wins, and ties unite. Most of the work was where to keep it, and who may write it.

## Where the register is stored

Only the last option was built.

| Option | Why not |
|---|---|
| A field of the state, behind a capability | Old nodes would strip it. Their digests would differ for ever, or need a second digest per document in every index. An old hub between two new ones would lose it |
| A label on each leaf, inherited by its children | The same, and 0.1.0 rejects unknown leaf flags |
| Reserved names in the channel history | Old servers validate those names, check grants for them and index them. One name per reassignment, for ever |
| A counter per channel that is odd while the channel is revoked | One entry fewer. But a cancelled order that a stale edit revives has no live leaf in the new crew's channel, so nothing says where it belongs |
| **Version vector entries: the writer id is a hash of the channel, the counter its latest number** | Chosen |

A version vector is a map that merges by maximum and is never trimmed, which is exactly this register. Every release stores, hashes and forwards
it, in whole transfers, sketches, deltas and removals. So there is no new format, capability or migration. An assigned channel costs 9 or 10 bytes,
and a document that was never reassigned nothing. The rules add 0.5 to 0.65 us and no allocation to an ordinary merge (`BenchmarkOrdinaryMerge`, on a busy machine).

The price is that old nodes change `channels` without writing the register, so it can be stale. It therefore counts only in a conflict or a deleted
document; a single live leaf routes itself. When a conflict arises between equal registers, the server derives the move from the leaves.

## Who may write it

| Option | Outcome |
|---|---|
| Strip a former holder's entries from its transfer | Rejected on paper. Its summary would never be covered, so it could never drop |
| Only servers write it | Rejected on paper. A tablet's own feed would show a document in a channel that it had left |
| **Merge, then assign the previous channels again with a higher number** | Chosen. Every step stays a join |

With equal increments, a tablet that changes `channels` twice offline outranks the dispatcher, through any depot that is stale.
So a server's reassignment takes the next multiple of 256. Planting equal increments fails 4 of 600 simulation seeds with `leak`.

Overruling is dangerous on a stale server: the sender that looks like a former holder may be the new one. A device that carries a higher
server number is therefore followed if an attestation proves it, and otherwise refused until the server has caught up.

## What the model found

`internal/residency` runs random histories on real states, with old tablets, old servers, grants, subscription changes and a lost disk.
Each row is a rule that seemed right on paper.

| First rule | Counterexample | Now |
|---|---|---|
| Deleting the last leaf in the audience routes by the remaining ones | The new crew cancels, and the old crew gets the order. The result depended on whether the stale edit had arrived | A delete conflict |
| A stale server overrules any assignment that has not seen its own | It reverted a hub's reassignment that the new crew's tablet carried | Only if its own is a server's |
| Every server keeps its audience against an unrelated creation | A depot had dropped the order, took a former holder's re-creation as new, and overruled the real one | Hubs only |
| A new channel without an entry is an old node's move; other channels get an entry that says "not assigned" | Three paths each missed the entry, the last on a pull, where a read-only tablet may add none | No such entries. A sender has moved the document if no live leaf of it is still assigned |
| A merge that extends a tombstone closes the delete conflict | It closed another conflict with the same counter | Only writes close one, and a merge opens it again for a tombstone that the other side has not seen |
| Only a side without a live leaf has cancelled | Two hubs deleted different leaves of the new crew; 1 history in 30,000 | The merged state decides |
| Only a push can cancel the assigned leaves | The same on a pull; 1 history in 150,000 | So can a pull into a state with a local edit |

The simulation found what the model left out:

- An inflated counter of a defective device overwrote an entry, and three hubs overruled each other without end. A channel now moves to its next hash, and the merge restores its number.
- Two depots that were each other's clients did the same while no hub was reachable (1 seed in 16,000). Only a hub now overrules a depot, and the model has that cycle.
- Two such depots also offered each other a document without end if only its channel history differed (1 seed in 35,000). Only the one with the shorter history offers it again.
- A restored hub learned of a reassignment and its cancellation in one push, and its stale leaf routed the document. That is now a delete conflict.
- Of two overlapping first syncs with one server, the earlier delivered a document and the later omitted its removal. The server now remembers where the first began.
- A confirmed removal that did not cover the local state restarted the round of rechecks for ever.

## Edit against delete

A live leaf beside a tombstone is also what a resolved conflict looks like, so the state needs one more bit. It is a counter in the same vector.

| Option | Outcome |
|---|---|
| Mark every deletion | Rejected on paper: 9 bytes on each tombstone, and old or stock writers would not mark theirs |
| A tombstone whose parent is an ancestor of the winner | Misses a deletion after further edits, and pruned paths. Kept for stock peers, which offer nothing better |
| **Set it in the merge that brings the two together** | Chosen. It costs only conflicted documents, and works for old writers |

A stock peer may send the tombstone of a resolved conflict before its winner. That is no deletion if both come in one request, or if the document was never live here.

## Removals without markers

A tablet stored a marker for every document that had ever left its channels, so that a stale upstream could not bring one back for good.
Now a server enters a document into its feed again when a subscriber offers an old state of it. That is durable before the server's checkpoint
passes the offer, which an extra message would not be, and it works for old tablets.

A first sync of 3,000 documents of 1 KB on loopback, three runs each. Bytes compare only within a row: the encoding of bodies changed as well.

| | Hub CPU, none reassigned | With 30,000 reassigned | Extra bytes |
|---|---|---|---|
| 0.2.0 | 34 to 38 ms | 533 to 584 ms | 1,310 KB |
| Now | 37 to 50 ms | 38 to 70 ms | 74 KB |

Two wrong guesses. The repeated entry has a new sequence, which made a confirmed removal unconfirmed; the server now remembers the old one. And a one-shot server
has finished its feed by then, so the client also requests a state by id when the server's have set shows that it is stale.

| Other cost | Before | Change | After |
|---|---|---|---|
| An edit while a hub is down, with 80 hidden documents (299 bytes with none) | Requests all 80 | Request only the oldest; the hubs replicate in feed order | 834 bytes |
| | | Give that request a backoff that edits do not restart | 328 bytes |
| Writer ids after 150 edits between drops of other documents | 150 | Retire the id for the dropped document only | 1 |
| A depot assigns a document that it only forwards | The hub refuses the holder's edits with it | The depot refuses that write. Accepting it on the hub would let a forged summary reach any document | Delivered |

## Moves by tablets

The model had required only that a *hub's* move holds. Three failures concerned a tablet's: a tie (seed 27011062), a tablet of 0.2.0 (process seed 2053), and a
report of the process test. So the model got a workload in which any holder makes the only move, while others edit or create the id again. The columns are
violations in 20,000 histories before, and in 40,000 after; in about a ninth of them the mover is an old tablet.

| Mover | Other writes | Before | After |
|---|---|---|---|
| A new node | Edits | 0 | 0 |
| A new node | Edits, and an outsider's creation | 781 | 0 |
| An old tablet | Edits | 880 | 1 |
| An old tablet | Edits, and an outsider's creation | Not run | 0 |
| An old tablet, back to a former channel | The same | Not run | 1,619 |

The second row was worse than the known tie. The hub overruled the creation with `{a}` at number 1, and the move was `{b}` at 1. No leaf was left in `a`, so routing fell
back to all live leaves, and *the outsider* read the order.

| Option for the tie | Outcome |
|---|---|
| A larger increment for moves | Rejected on paper. Overruling must exceed the number that it overrules, so it exceeds a concurrent move too |
| Servers promote an accepted move to a third level | Rejected on paper. A stale depot would promote a former holder's, and only 4,096 reassignments would fit |
| A reserved entry that marks a restatement | Works, for 9 bytes |
| **Restatements take odd numbers, and yield to a move from their channels** | Chosen. No new entry. A tablet now outranks a server after 128 offline moves, not 256 |

"From their channels" is read from the entries: the mover must know the restated channels as later than the restater knows the mover's.

For old tablets, the first upgraded server now records a move on arrival, instead of deriving it at the first conflict. If the tablet has already pulled a concurrent edit,
a leaf in a channel that is new to the history is its move. That is safe only if no overruled leaf looks the same, so such a channel gets the counter 1. An earlier
attempt at those entries had missed three paths (see above). This one reads their absence only from an old tablet, or from a state that was never reassigned.

| Option for a return to a former channel | Why not |
|---|---|
| Mark every stale leaf's channel | It changes the state in the common conflict, and an old depot would leave stale leaves unmarked, which would revert a dispatcher's move |
| Withhold states from an old tablet until it has uploaded | A refused edit would stop its updates |
| Record the generation of each move | 9 bytes on every reassigned document, for the time of an upgrade |

So that move still loses, and the current crew sees it as a conflict. The one other history left has two depots that sync only with each other, one of which has dropped the document.

The simulation then found four errors in the new rules, which the model lacks the means for or had not drawn:

| Seed, on the commit before its fix | Error |
|---|---|
| 60001296 | A move was assigned again with a channel that had lost its leaf, and a depot's union of two creations counted as a move |
| 61004076, 61007096, 54002535 | The reply to a sketch has only the entries that differ, so an overruled move looked current. A wide document therefore gets no repair |
| 54002702 | A depot held the second creation first, so its channel was not new there, and stayed unmarked |
| A process run with an old hub | That hub moved a document on before it had received the record of its first move |

**The report of the process test was the checker's error.** A depot must store its tablet's move until it has uploaded it, and a read in that interval counted as a leak.
`TestDepotUploadsItsTabletsReassignment` holds the interval open. The check now excuses single revisions, not whole nodes, and so also covers the author of the move.
Listing the other ways to that message found a real one: a depot attested a roaming tablet's move only with its own key, so a hub that first got the move from the new crew overruled it.

## A removal that a restore undoes

With one hub, a tablet drops a document, returns to a depot that never saw the move, and the hub is restored. That was 3 of 20,000 seeds; [simulation.md](simulation.md#seeds-that-failed-at-a4c33ce)
lists the options. The tablet now offers the removal to its other upstreams, and a depot asks its own before it repeats the state. The push checkpoint makes that once per
upstream, and a flag in the depot's refetch request makes it durable. A fleet with two hubs sends nothing, because only removals with a single copy are offered.

A retained state needed the same, and its offer has digest 0 too. A server must therefore request such an offer even if it lacks the document.

Without the offers, 0 of 3,000 default seeds failed, so the action that loses a reassignment now returns the tablets to their depots first, and runs more often with one hub.
With every seed forced to that workload, 2 of 300 failed without the offers, one of them with base protocol nodes. With them 4 of 2,500 did, all with such nodes, which the checker now excuses.

## Other seeds

| Seed | Cause |
|---|---|
| 40018293 | A depot's one-shot session ended with a report that excluded a document, after the continuous one had seen it replicated. Nothing replaced it, so the removal was never confirmed |
| 52011416 | A depot retained a second creation, and relayed the confirmed removal with only that state's version vector. It never covered a tablet's copy of the first |
| 53006045 | Former grants accepted a tombstone by omitting its channel, which the tablet now read, so no feed ever told it of the real document |
| One of the forced seeds | A tablet with full access got no attestation. A restored hub omitted the lost channel from its depot's push, and the former crew received the new crew's tombstone |
| 55015003 | A tablet moved a document twice, and its depot could not read the first target. The hub overruled the second move, only because both sides had the same stale leaf |
| 62016091 | A hub accepted a depot's tombstone without one of its two channels, whose holders then never received it. It now waits for a node that may write both |
| 3056 at ef67f6e, 55019164, 70015426, 71002893, 71010680 | The checker's error: it required the upload of a depot's state with a claim that the hub must refuse. But the depot had also merged a roaming tablet's real document with that claim, and so blocked the tablet's edits. It now refuses that push |

Of 25,000 seeds from 65000001 on 5563343, none failed on routing, dropping or secrecy. Three failed otherwise: 65007290 on a pinned attachment, and 65008443 and 65009007 on status.

## Planted faults

| Fault | Simulation |
|---|---|
| A server confirms every removal at once | `unsafe drop` in 48 of 600 seeds |
| A server's reassignment adds 1 | `leak` in 4 of 600 |
| No removal is repeated | No convergence in 1 of 600 |
| Servers ignore attestations | No convergence in 6 of 1,200. It was 0 of 600 until an action lost a reassignment on purpose |

At ef67f6e, the first fault gives `unsafe drop` in 42 of 600 seeds, and routing by all live leaves gives `leak` in 35. A server's reassignment with a tablet's number now fails only 1.

`TestModelDetectsPlantedFaults` keeps four such faults in the model.

## Left

- The code grew by about 1,250 lines, and by about 300 more for the moves of tablets and the restores. The markers of documents that were never held and the per-epoch rechecks are gone.
  The eviction marker of a dropped document cannot go: the change feed must report the removal to a reader that resumes weeks later, and the offer after a restore needs it and its one flag.
- A tombstone whose only channel was mistyped still gets one of its device's. The register does not replace that: without a channel in its history, its author could not use the id again.
- If an old tablet of the new crew deletes its leaf, and the server has never seen the stale leaf that remains, that looks like a move to the stale leaf's channels.
- If two hubs are partitioned and one lacks a document, an unrelated creation on that hub wins against the real one that a client brings.
- A number saturates after 65,535 reassignments on servers. Later ones tie and unite.
