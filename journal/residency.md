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

## Planted faults

| Fault | Simulation |
|---|---|
| A server confirms every removal at once | `unsafe drop` in 48 of 600 seeds |
| A server's reassignment adds 1 | `leak` in 4 of 600 |
| No removal is repeated | No convergence in 1 of 600 |
| Servers ignore attestations | No convergence in 6 of 1,200. It was 0 of 600 until an action lost a reassignment on purpose |

`TestModelDetectsPlantedFaults` keeps four such faults in the model.

## Left

- The code grew by about 1,250 lines. The markers of documents that were never held and the per-epoch rechecks are gone, but a dropped document still leaves a
  marker for the feed, and the single hub's retention and discards keep their flags.
- A tombstone whose only channel was mistyped still gets one of its device's. The register does not replace that: without a channel in its history, its author could not use the id again.
- If an old tablet of the new crew deletes its leaf, and the server has never seen the stale leaf that remains, that looks like a move to the stale leaf's channels.
- If two hubs are partitioned and one lacks a document, an unrelated creation on that hub wins against the real one that a client brings.
- If the only hub loses a move after a tablet has dropped the document, and the tablet then stays with a depot that never saw the move, nobody offers it again
  (about 1 seed in 10,000, which still fails). Only the tablet knows. Asking again would bring reassigned orders back from every depot that is merely stale.
- If a tablet moves a document while a hub overrules another's re-creation of its id, both take the same number. The former crew keeps it until the conflict is resolved (seed 27011062 at a4c33ce).
- A number saturates after 65,535 reassignments on servers. Later ones tie and unite.
