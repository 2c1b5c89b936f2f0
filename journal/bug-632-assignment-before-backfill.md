# Bug 632: an assignment redirects before the backfill

`coppice gateway assign` moves a member between groups. That one change gives it new upstreams, adds its channels to the new pair and removes them from the former one.
Until a new gateway has downloaded them, no server offers the device changes. If the new pair is down, that lasts until it returns.

Nothing was tried. A fix needs two steps: first a group that only gives the new pair the channels, and then the move. The command cannot tell when to take the second,
because no hub knows which channels a gateway holds completely. The gateways' reports would have to carry that.
