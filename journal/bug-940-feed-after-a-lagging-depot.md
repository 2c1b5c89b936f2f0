# Bug 940: a feed reader kept the older state of a lagging depot

**Found** by reading, during the fix of [bug 931](bug-931-feed-ends-on-an-older-state.md), and then reproduced on processes: hub, offline depot, hub. The reader's last row stayed the depot's older state.

**Cause.** Only hubs with peers required rewinds.

**Fix.** A depot keeps its position in the feed of each upstream as a partial translation, which bounds a rewind and translates nothing.
A depot or gateway that does not follow its upstreams also rewinds every other part to 0.

Since [bug 1080](bug-1080-alternating-reader-never-ends.md), a connected depot uses that position for repeated rows only while it defers a document.

**Cost.** The depot's position advances only with changes of its channels, so the hub may repeat those of other channels since. Rows from a gateway that is reconnecting make the other gateways repeat their whole feeds once.
A reader who alternates between a hub and a lagging depot gets repetitions until the depot has caught up.

**Left.** A connected server that lags, including the 25 s in which it has not noticed a silent link, rewinds no feed that it does not pull.
Rewinding those to 0 was rejected by reasoning: two idle gateways behind a load balancer would make each other repeat their feeds without end.
The hints that a depot inherits for the other hub are up to a minute old, which would do the same.

**The only hub.** Since [bug 796](bug-796-hub-row-rewinds-depot-feed.md), a depot's part tells what it has uploaded. A hub without peers now rewinds it to there, and so does any upstream.
Test: `TestFeedOfADepotRepeatsItsEditAfterAnOlderRowOfTheOnlyHub`. Cost: a reader who alternates between that hub and a cut-off depot with offline edits gets repetitions until it reconnects, as with two hubs.

| Option for connected depots and gateways | Why it was not built |
|---|---|
| Rewind the others to 0 while a document is deferred | It passes the test, but not a lag without a deferral. Two busy gateways nearly always defer a photo, so they would repeat whole feeds without end |
| Compare the upload in the token with the server's position | The servers of two regions pull from different hubs. On one hub, a busy depot is usually a moment behind the other's acknowledgement, and would rewind it to 0 |
| Repeat the changes of the last seconds | A server does not know the lag between the hubs, so no window is safe |
| Rewind once the reader has stayed on one server for some minutes | The state is wrong for that long, and a load balancer causes a whole feed now and then |
| Wait for a round trip to the upstream before the first row, and rewind to what two hubs hold | It looks sound. It needs a barrier in the sync protocol, one position for each shard, and a round trip for each switch |

**Tests.** `TestFeedRepeatsAStateAfterAnOlderRowOfALaggingDepotOrGateway`, `TestReaderThatAlternatesWithAConnectedDepotOrGatewayReachesTheEnd`.
`TestFeedRepeatsAStateAfterAnOlderRowOfAConnectedGateway` is expected to fail.
