# Bug 2021: a deleted creation ends in an intermediate channel

**Found by** a tester model on separate processes, while it tested the fix of [bug 1695](bug-1695-deleted-creation-takes-a-depots-channel.md), which did not cause it.

**How it shows.** A tablet that reads `b` and may write `*` creates an order in `a`, moves it to `b` and back, and deletes it. A depot that is not its forwarder, and may write only `b`, forwards it.
The hub creates the deleted order in `b`. A later sync of the tablet with the hub moved it to `a` in only 7 of 30 runs of the test. By `docs/security.md` the push should wait in the quarantine. No live order is affected.
It ends in `a` if the tablet uploads to the hub at once.

**Cause.** By reading: under the grants that the tablet and the depot share, `issueCreation` takes the first request that they may write. `issueMoves` skips the move to `a` without a refusal, as it does a mistyped channel that a deletion follows.
The fix of bug 1695 forbids only a channel that no request names.

**Open.** No fix was tried. `TestDeletedCreationEndsInItsLastChannel/depot` is expected to fail.
