# Switching the store to package routing

## Problem

Release 0.4.0 encodes routing as reserved version vector entries, which receivers rewrite while they merge. The holders of a
document therefore depend on the order in which its states arrive.

## Decisions

**`revtree.State` and `Transfer` carry one immutable `routing.State`.** No merge changes it. The store computes the next one under the
document's lock before the tree changes, and calls `SetRouting` afterwards, so a refusal needs no undo.

**It is encoded as an optional prefix of the channel history,** behind an overlong varint that no old encoder emits. A trailer was the
alternative. The prefix lies in `EncodedState.Fields`, which package `delta` already stamps and omits while it is unchanged, so deltas
need no new field. Records, wide heads and every kind of transfer share the encoder. `EncodedState.OmitRouting` gives the bytes of 0.4.0.

**`Digest` is `TreeDigest` plus `RoutingDigest`.** The tree's digest is that of 0.4.0, which its tablets need.

**The tree's channel history grants nothing.** A former holder's leaf may name any channel. Headers therefore take their history from
`routing.State.History`, the current channels and the earlier header.

| Change | Entry point in `store` | Rule |
|---|---|---|
| Write, resolution | `routeWrite` | `ApplyWrite`; on a server, then `Admit` |
| Stock revision | `routeStockEdit` | `Admit`; on a tablet, `ApplyStockPush` |
| Native push, or a hub's pull | `routeTransfer` | `Admit` |
| Pull of a depot or tablet | `routePull` | `Pull` |
| New root beside unreadable leaves | `routeUnseenBranch` | `MayEdit`, and no move |

`admitChange` is the one caller of `Admit`. It tries each former grant by itself, as the manual promises; the model unites them.
A refused transfer that the stored document covers succeeds unchanged.

A depot issues its own writes provisionally in any channel, because 0.4.0 accepts them. It refuses a move from a channel that it does
not serve, unless that corrects its own provisional move.

## What the first test runs found

The first version was written without a test run: 82 tests of `store` failed, 37 did not compile, and 12 of 30 seeds failed. Reading the code gave a list of suspected defects.

| Suspicion or failure | Finding | Change |
|---|---|---|
| A removal's version vector does not reflect moves | Real: a hub that has overruled a tablet's move covers the state of one that has issued it | The issuing server adds a dot; see below |
| `TestFormerAccessDoesNotCombineWithTheCurrent`, inflated counters | No access hole. The tests' "hub" had the tablet's profile, and so ran no admission | `newHub` in 16 test files |
| The rebuild of a wide document changes its routing (21 of 200 seeds) | First guess: the clock, which decides ties. A fixed clock left 20. The rebuild had deleted the rejected record before it read its head | It keeps the head. Without one, the register of 0.4.0 is the evidence |
| A resolved delete conflict returns after a rebuild (bug 6; 1 of 3,000 seeds) | Salvage pruned the marks of lost tombstones | It keeps them: 0 of 3,000 |
| Stubs are resolved before admission | Real: the error showed an outsider whether an attachment exists, and a depot refused a stub that only a hub can resolve | The refusal comes first |
| An abridged transfer after `replaceCreation` | No defect: the merge asks for what is missing | A test |
| `isTransferCovered` skips a refused transfer that only supersedes a leaf | Intended: a refused sender changes nothing, and an admitted one never reaches that check | None |
| `routePull` passes `WriteAll` | Kept. A tablet's unanswered creation merges with a document that it may read, and the server judges the push as an edit. The model displaces it if the tablet may not write. The edit is refused and kept either way, and here stays visible | None |
| States that five depots had accepted did not merge | The routing limits had no tiers | `Server.LimitFactor` |
| A pull from a depot with another creation displaced the hubs' document | Real, also in the model. Found by running the scenarios of 0.4.0 on real stores (`store/testdata/routing`) | A provisional creation displaces no final one |

### Removals

1. **The assignment's number in the removal.** Equal numbers also need the time, and an overruled provisional chain can be above every number that a hub will reach, so that no removal would cover it. It needs a
   new field on the wire, in eviction markers and in refetch markers. Not built.
2. **The register of 0.4.0,** which servers write anyway. A state without own edits ignores reserved entries, and the register leaves with those tablets. Not built.
3. **A dot for the issued move.** Chosen: 15 lines, no format change, and one writer entry only on documents that a client has moved. A write on a server has its dot already.

### The answer to a request

After a tablet has pushed a creation or a move, its digest differs from the server's until it pulls. A second session would add three round trips to every catch-up with a creation. A digest without the creation would hide
from a depot that its creation has become final. So the sync does not wait. No user-visible result depends on the answer, and a tablet that roams repeats its request, which gives the same creation.

## Costs

`bench storm -scenario lan+uniform -tablets 30 -new 0.04 -hub-cores 0 -rate 30 -repeat 3`, alternating, verified without a violation. The machine's load was above 100, so only the bytes mean much.

| KB per catch-up, with headers | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.4.0 | 312.8 | 229.8 | 312.2 |
| Assignments | 311.9 | 229.2 | 313.1 |

`bench wide -shapes siblings`, 2,000 branches: the merge took 0.25-0.28 s on 0.4.0 and 0.21-0.26 s now, with the same 2.5 MB. One edit had risen from 1.0-1.3 to 1.6-1.8 times an ordinary one, because each commit derived the
register from all leaves. A shortcut for a document that was never moved took `BenchmarkEditBesideBranches` from 375 to 211 microseconds. A moved one still scans its leaves: 468, from 661.

## Real processes

`test/faults` found three defects. Any open deletion mark excused an ungranted channel, although only a deleted document should. A depot refused a write that changed the channels of a document that had left it,
which 0.4.0 had accepted; it is now a former holder's write, and so a listed conflict. A deletion that names other channels no longer moved the document; the rule was restored, and the checker stayed.

Thirty runs of the history checker (30 s each) had ten with a finding. It knows neither `channel_conflict` nor pending records, which explains all but one. That one is the stated limit: a depot moved an order and was restored before its upload,
and the edits of the two tablets that had the move stayed in the quarantine.

A wide document that loses its head, its pointer and its register was first routed to the channels of all live leaves. One of them may be a former holder's, so it now gets only those that every live leaf names.
