# Switching the store to package routing

**State: unfinished.** The store calls package `routing` instead of `residency`. The old tests are not ported, and neither bytes nor CPU
were measured, so the reasons below are arguments. The first results, at 0ab65517:

| Check | Result |
|---|---|
| `routing`, `delta`, `replicate` | Pass |
| Root package | `TestEveryDocumentIsPendingAfterRepair` fails |
| `store` | `stale_headers_test.go` and 37 other tests do not compile. Without them, 325 pass and 82 fail |
| `node`, `httpapi`, real processes | Not run |
| 30 simulation seeds | 12 fail |

Most failing tests of `store` name deleted rules or import, but these do not: `TestResolve`, `TestGrowthQuotaIsRenewed`,
`TestUnreadableFileRaisesNoAlarm`, and those of codebooks, inflated counters and the rebuild of wide documents.
Seeds 14, 19 and 20 report a lost edit, 23 and 25 an unsafe drop, and 9, 17, 18, 24 and 28 no convergence. The checkers do not know pending records,
which may explain the lost creations. None is diagnosed. In 18 and 24 a tablet keeps its own creation, whose channel is outside the hub's history,
probably because no removal reaches it.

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
not serve, unless that corrects its own provisional move. A wide document whose head is lost gets `NewRecoveredState` from its header.

## Remaining work, in order

1. Convert old states. A record or transfer without a routing state now has **no current channels**, so this code must not open real data
   or serve a tablet of 0.4.0. Call package `legacy` in `loadPrivateState`, the rebuild and `mergeTransfer`, and rewrite `rebuildStaleHeader`.
   Staged pending revisions of 0.4.0 (namespace `\x00pending `) have no reader any more, and may be the only copy of an edit: convert them.
   Delete the stored `attestation/` keys.
2. Port the tests of `revtree`, `store`, `replicate` and `node`, and the simulation. The tests of `residency` were deleted with it; check that
   the scenarios of `routing` cover their results.
3. Import ignores `Edit.Routing`, and with it the ancestry. `ExportLeaves` no longer carries a delete conflict.
4. `isStockDeletion` judges a tombstone at once, by the stored leaves. It must wait for the leaves of the `_revs_diff`, or a resolution whose
   tombstone arrives first becomes a false delete conflict.
5. Report `channel_conflict` over HTTP, and take the history in `_tree` and `node/notices.go` from the routing state.
6. Delete `FlagReassigned`, `FlagForwarded` and `FlagLocalCreation`, which nothing sets, keeping their bits reserved.
7. Measure the storm's bytes and the merge of 2,000 branches. Rewrite `dropping.md`, `merge.md`, `protocol.md`, `security.md` and the changelog.

## Suspected defects

These come from reading the code; none is reproduced.

- A removal carries only a version vector, which no longer reflects moves. A lagging hub's removal can cover a state whose assignment is ahead.
  The model compares assignments too, so `Removal` probably needs the current number.
- The store does not know its link's grants. `routePull` passes `WriteAll`, and `describeServer` takes the subscription for the read grants.
- A tablet that pushes a creation or a move has another digest than the server until its next pull. Check one-shot syncs and eviction.
- `isTransferCovered` skips a refused transfer that only supersedes a leaf, which 0.4.0 tried to merge.
- A replicated edit resolves attachment stubs before admission, so the error may tell an outsider whether an attachment exists.
- After `replaceCreation`, a transfer that was abridged for the displaced state may lack bodies or paths.
- An untrusted sender's merge now loads the document before any grant is checked.
