# Bug 1693: a search omits a stopped hub that the searching hub does not list

**Found by** seed 930002968 of the simulation, at dc4ce88c. **Open.**

**How it shows.** Three hubs form a ring. One receives a photo and stops. An on-demand node pushes that edit to the hub that does not list the stopped one as a peer.
That hub stores the edit without the content and raises the damage alarm, although nothing is lost. The content arrives, and the alarm ends, when the first hub returns.

**Cause.** A hub asks only the peers of its link, and with `forward=false`, because two hubs would wait for each other. So no node asks the third hub.
If each hub lists all others, as `coppice fleet` configures them, the failed request keeps the search open.

**Options.** The first was not built.

| Option | What stands in the way |
|---|---|
| A request names the hubs that it has passed, and the peer asks the others | Links know URLs, not names, and concurrent requests share one download |
| A peer withholds its answer while another of its peers is unreachable | It must tell which URL is the requester's, or a one-way partition stalls every search of two hubs |

**Attempt.** In commit 8cd2f310, a hub withholds its answer while any of its peers is disconnected. The test passes. With two hubs and a one-way partition, an edit whose content is lost
then had not reached the hub after 10 minutes; the present code stores it. A hub that has restarted knows an unreachable peer only by its URL, so it cannot tell the two cases apart.
A stalled edit is worse than an alarm that ends by itself, so it was not merged.

**Test.** `TestHubRaisesNoAlarmWhileAnUnlistedHubWithTheContentIsStopped` is expected to fail. The checker is unchanged, so the seed is not in `failed_seeds`.
