# Bug 1314: a new server can send whole bodies in place of deltas

Fixed. A tester model found it as an intermittent failure of `TestRoamingTabletKeepsItsDeltas/new_depot_of_a_replaced_hub`, in 5 of about 130 runs on a busy machine. It was not shown on separate processes.

**How it shows.** The catch-up took four round trips and 210 KB, in place of three and 12 KB. The result is right.

**Cause.** Without a position, a server named one of the last states of its feed, and a tablet that held it sent no [manifest](manifests.md).
But a new server merges its first pull in concurrent parts, so its feed can end with old states. Both traced failures named such a state.
The risk is highest for a small database, or a channel with few recent edits, until that channel is edited again.

**Fix.** The `Hello` names up to 32 states, spread evenly over as much of the feed as one page of a first sync can reorder. A tablet that lacks any of them sends a manifest.
The server omits the documents that the tablet's `Proposal` lists as edited, which the tablet would always lack.

**Cost.** 128 bytes and a longer scan of the feed, only where a tablet of at least 512 documents has no position. A tablet that has missed less than about a 32nd of a reordered feed
can still hold all named states, and then gets those few documents whole.

**Test.** `TestRoamingTabletKeepsItsDeltasIfTheFeedEndsWithHeldStates` moves held states to the end of the feed, and took four round trips and 211 KB without the fix.
`TestRoamingTabletKeepsItsDeltas` has its former workload again, which 4b9034f9 had changed to avoid this bug.
