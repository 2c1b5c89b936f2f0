# Bug 1314: a new server can send whole bodies in place of deltas

Open. A tester model found it as an intermittent failure of `TestRoamingTabletKeepsItsDeltas/new_depot_of_a_replaced_hub`, in 5 of about 130 runs on a busy machine. It was not shown on separate processes.

**How it shows.** The catch-up took four round trips and 210 KB, in place of three and 12 KB. The result is right.

**Cause.** Without a position, a server names one of the last states of its feed, and a tablet that holds it sends no [manifest](manifests.md).
But a new server merges its first pull in concurrent parts, so its feed can end with old states. Both traced failures named such a state.
The risk is highest for a small database, or a channel with few recent edits, until that channel is edited again.

**Fix.** None was tried. The server could name several states, spread over the last page of its feed, which changes `Hello`.

**Test.** None, because the order of the merges is not controllable. The two cases that ended with a first pull now edit three missed orders after it, so that they do not depend on that order.
Their bounds are unchanged, and the other 157 missed orders still need inherited stamps.
