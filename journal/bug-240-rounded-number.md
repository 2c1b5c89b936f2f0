# Bug 240: a number that PouchDB had rounded stayed under the same revision

**Found by** the tester model of the APIs. PouchDB carried an unedited revision with a 64-bit integer from a hub to a depot that was cut off. The depot and its tablets kept the rounded value for good.

**Cause.** Two contents of one revision are compared with numbers as float64, so that a stock peer's formatting is no conflict. Each node kept the first that it got.

**A failed attempt (e3931fd).** If only one of two such contents had a number that float64 cannot hold, the merge stored it as a child, which superseded both.
The tester model of the fix showed that this child is an edit which nobody made: it revived an order that a hub had deleted, and a tablet that may only read could not upload it. It was undone.

| Rejected on paper | Why |
|---|---|
| Only a hub writes the child | It still revives an order that a device or the other hub has deleted meanwhile |
| Replace the body in place | Deltas, indexes and entity tags assume one body for a revision |

**Fix.** The body is replaced in place after all. The three objections were checked:

- Deltas carry a check of the resulting body, so a receiver with the other body requests the leaf whole.
- Index entries are computed from the previous and the next body, not from the revision id.
- A leaf with several dots no longer answers 304. A body is replaced only in a merge that changes its leaf's dots, which also puts it in the feed and makes each holder compare.

The body that hashes to the id wins. That alone leaves a revision from CouchDB rounded, since its id cannot be verified, so an unrounded body ranks second.

**Tests.** `TestExactNumberReplacesTheCopyThatAStockPeerHasRounded`, `TestExactNumberReplacesTheRoundedOneOnEveryNode`.

**Left.** Nodes that merged both versions under 0.4.0 have equal dots, and compare them no more.
