# Bug 259: the routing of a stock push depended on its split into requests

**Found by** the tester model of the HTTP API and stock clients.

**Symptom.** CouchDB's replicator sent a resolution's tombstone first. It had kept its body, with the channel of the rejected branch. That crew got the order, with a false delete conflict.

**Cause.** The fix of bug 30 looked for the winner within the channels after the tombstone. A tombstone also made a channel a former one, and replaced the leaf that the winner extends.

**Fix.** An offer tracks the channels, the history and the leaves as they would be without its tombstones (`internal/residency/offered_push.go`). A concurrent change resets that.
The offer of an absent document is remembered too.

**Tests.** `TestSplitStockPushRoutesLikeOneRequest`, `TestSplitStockPushRevertsNoConcurrentReassignment`.
Of 12,000 random histories, 440 differed between one request and several. One still does: it has two tombstones, and is listed as a delete conflict in both.
`TestSplitStockPushWithTwoTombstonesRoutesLikeOneRequest` replays that history, and is expected to fail.

**Cost.** An offer holds a few more slices. They are in memory, so after a restart or on another server the result is a listed delete conflict, as in bug 30.
