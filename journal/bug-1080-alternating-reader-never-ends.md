# Bug 1080: a reader that alternated between a hub and a depot never reached the end

**Found** by a tester model, on processes, in the fix of [bug 940](bug-940-feed-after-a-lagging-depot.md). In an idle, connected fleet with two hubs, 138 alternating requests all had rows, and each to the depot had its whole feed. Before that fix, the third was empty.

**Cause.** A depot's position in a hub's feed stays before the changes of other channels, and stops when the depot changes hubs. So its rows made the hub repeat some.
The rows of a hub with peers make a depot repeat all. The test of bug 940 had one hub.

**Fix.** A connected depot uses its position only while its latest session defers a document.

**Cost.** Bug 940 again applies to a connected depot that lags for another reason, and to one with a manual link.

**Left.** A reader that alternates with a cut-off server gets repetitions until that reconnects. Two cut-off depots each repeated their whole feed in all of 138 requests.

**Test.** `TestReaderThatAlternatesBetweenPeeredHubsAndADepotReachesTheEnd`.
