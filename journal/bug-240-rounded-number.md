# Bug 240: a number that PouchDB had rounded stayed under the same revision

**Found by** the tester of the APIs. PouchDB carried an unedited revision with a 64-bit integer from a hub to a depot that was cut off. The depot and its tablets kept the rounded value for good.

**Cause.** Two contents of one revision are compared with numbers as float64, so that a stock peer's formatting is no conflict. Each node kept the first that it got.

**Fix.** If only one of two such contents has a number that float64 cannot hold, the merge stores that one as a child, which supersedes both on every node. It raises no alarm.
Replacing the body in place was rejected on paper: deltas, indexes and entity tags assume one body for a revision.

**Tests.** `TestExactNumberReplacesTheCopyThatAStockPeerHasRounded`, `TestExceedsFloat64`.

**Cost.** The child conflicts with an edit of its parent that has not arrived yet.

**Left.** An edit of the rounded copy before the two meet keeps the rounded value, as any edit on PouchDB does.
