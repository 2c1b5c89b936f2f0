# Bug 1080: a reader that alternated between a hub and a depot never reached the end

**Found** by a tester model, on processes, in the fix of [bug 940](bug-940-feed-after-a-lagging-depot.md). In an idle, connected fleet with two hubs, 138 alternating requests all had rows, and each to the depot had its whole feed. Before that fix, the third was empty.

**Cause.** A depot's position in a hub's feed stays before the changes of other channels, and stops when the depot changes hubs. So its rows made the hub repeat some.
The rows of a hub with peers make a depot repeat all. The test of bug 940 had one hub.

**Fix.** A connected depot uses its position if the reader is new or was at the end of its feed, and has no rewind to take. For other rows, which may be repetitions, it does so only while it defers a document.

**Failed.** Using it only while a document is deferred: the reader of the test of bug 940 still kept the older state.

**Cost.** Bug 940 again applies to the repeated rows of a connected or manually linked depot that lags for another reason.

**Left.** A reader that alternates with a cut-off server gets repetitions until that reconnects. Two cut-off depots each repeated their whole feed in all of 138 requests.

**Test.** `TestReaderThatAlternatesBetweenPeeredHubsAndADepotReachesTheEnd`.
