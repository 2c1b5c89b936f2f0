# Bug 240: a number that PouchDB had rounded stayed under the same revision

**Found by** the tester of the APIs. PouchDB carried an unedited revision with a 64-bit integer from a hub to a depot that was cut off. The depot and its tablets kept the rounded value for good.

**Cause.** Two contents of one revision are compared with numbers as float64, so that a stock peer's formatting is no conflict. Each node kept the first that it got.

**A failed attempt (e3931fd).** If only one of two such contents had a number that float64 cannot hold, the merge stored it as a child, which superseded both.
The tester of the fix showed that this child is an edit which nobody made: it revived an order that a hub had deleted, and a tablet that may only read could not upload it. It was undone.

| Rejected on paper | Why |
|---|---|
| Only a hub writes the child | It still revives an order that a device or the other hub has deleted meanwhile |
| Replace the body in place | Deltas, indexes and entity tags assume one body for a revision |

**Open.** `TestExactNumberReplacesTheCopyThatAStockPeerHasRounded` is expected to fail.
