# Bug 940: a feed reader kept the older state of a lagging depot

**Found** by reading, during the fix of [bug 931](bug-931-feed-ends-on-an-older-state.md), and then reproduced on processes: hub, offline depot, hub. The reader's last row stayed the depot's older state.

**Cause.** Only hubs with peers required rewinds.

**Fix.** A depot keeps its position in the feed of each upstream as a partial translation, which bounds a rewind and translates nothing.
A depot or gateway that does not follow its upstreams also rewinds every other part to 0.

Since [bug 1080](bug-1080-alternating-reader-never-ends.md), a connected depot uses that position for repeated rows only while it defers a document.

**Cost.** The depot's position advances only with changes of its channels, so the hub may repeat those of other channels since. Rows from a gateway that is reconnecting make the other gateways repeat their whole feeds once.
A reader who alternates between a hub and a lagging depot gets repetitions until the depot has caught up.

**Left.** A connected server that lags, including the 25 s in which it has not noticed a silent link, rewinds no feed that it does not pull. Nor does a hub without peers.
Rewinding those to 0 was rejected by reasoning: two idle gateways behind a load balancer would make each other repeat their feeds without end.
The hints that a depot inherits for the other hub are up to a minute old, which would do the same.

**Tests.** `TestFeedRepeatsAStateAfterAnOlderRowOfALaggingDepotOrGateway`, `TestReaderThatAlternatesWithAConnectedDepotOrGatewayReachesTheEnd`.
`TestFeedRepeatsAStateAfterAnOlderRowOfAConnectedGateway` is expected to fail.
