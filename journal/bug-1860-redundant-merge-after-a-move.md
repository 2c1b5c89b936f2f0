# Bug 1860: a redundant merge stays as a conflict after a move

**Found by** a tester model, in 2 of 48 runs of the [promise check](promises-of-0.6.0.md). Another traced it.

**How it showed.** Two hubs have a mergeable conflict, and are then partitioned. One merges it automatically. On the other, a dispatcher resolves it and reassigns the order.
On real processes, all 20 such orders stayed listed as `channels_differ` on both hubs and the new crew's tablet. In 8, the automatic merge won, so readers got the body from before the resolution.
Without the move, no conflict stayed. A lagging server's merge does the same beside a later merge and a move.

**Cause.** `PlanMerge` compared the channels before it tested whether a branch adds an edit. An automatic merge names the channels of its time.

**Fix.** Only a leaf that adds an edit must name the current channels. If the winner adds none to the first leaf that names them, the merge extends that leaf.
Extending the winner instead would change its channels, which a server takes for a move when a stock peer pushes it. The routing state stays as it is.
An edit of the redundant merge, and a move that has lost, remain conflicts.

**Cost.** One walk of the branch for each loser with other channels. `_diff` reports `channels_differ` until the merge.

**Test.** `TestRedundantMergeWithFormerChannelsIsNoConflict`, in both leaf orders. The real processes now list no conflict, and show the resolution in all 20 orders.

**A tester model** ran 15 cases of edits, deletions, moves and resolutions beside the new merge, on six orders each, on real processes. No edit was lost, no node diverged, and each order had the same crew as at dc4ce88c.
A client that deletes a leaf during that merge can leave a listed conflict. If it also edits the other leaf, that happens without a move too, and at dc4ce88c.
That breaks no promise: the deletion is a rejection ([bug 770](bug-770-merge-overrides-stock-resolution.md)), and `docs/history.md` says that the conflict is listed again "if the client also edited the leaf that it kept".
The two leaves are the merge and the edit. Neither descends from the other, so guarantee 6 does not apply, and no value is lost. The conflict is needless all the same, since that merge changes nothing.
