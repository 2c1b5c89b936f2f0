# Bug 1085: two cut-off depots repeat their feeds without end

**Found by** a tester model with `alternating_feed_never_ends.py`, in the fix of [bug 940](bug-940-feed-after-a-lagging-depot.md).

**How it shows.** Two idle depots hold the same 21 documents, and lose their links. A `_changes` consumer alternates between them. Each of 138 requests returned all 21 rows.
With the links up, or at f43f6a5e, the third request is empty. No change is skipped.

**Cause.** A cut-off depot cannot know what it lacks of another depot's feed, so its first row gives that feed a rewind to 0 (`RequireRewinds`).
The rows that the other depot then repeats require the same rewind of the first.

**Open.** Undoing the rewind restores bug 940, a wrong answer.
Requiring none after repeated rows would end the loop, but the consumer would keep the older state if the depot that repeats last is the one that lags.
Neither depot can tell which of them lags, so a fix needs comparable positions in the token, such as each depot's position in the feeds of the hubs.

**Tried.** The token now has such a position ([bug 796](bug-796-hub-row-rewinds-depot-feed.md)). A depot that has pulled past the other's acknowledgement rewinds it only to its upload. That did not end the loop in the test,
whose depots were cut off within a second of their last change. Nor can it for depots of different hubs, or after a restart. An acknowledgement also names the hub's latest sequence,
which changes of other channels put ahead of both depots' positions.

**Rejected by reasoning.** A digest of the whole feed in the token would end the loop only for equal depots, and two that are cut off at different times differ.

**Test.** `TestReaderThatAlternatesBetweenOfflineDepotsReachesTheEnd` is expected to fail. It counts requests, not time. Its depots now have different hubs, because with one the result could depend on timing.
