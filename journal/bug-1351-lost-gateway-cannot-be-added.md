# Bug 1351: `fleet add` could not replace a lost gateway

**Found by** a tester model with `lost_gateway.py`.

**How it showed.** After the steps for a server that is lost with its configuration, `fleet add` exited with 2: the pair "needs one gateway in each of two regions, in the same list".

**Cause.** Every gateway in a list was taken for half of a new pair. The fix of [bug 809](bug-809-lost-server-cannot-be-added.md) covered hubs and depots.

**Fix.** A gateway whose pair already has its name, address and region leaves the groups as they are. In the pair of a conversion, which lists no servers, it reads every channel.
The script replaced both kinds under writes.

**Test.** `TestFleetAddReplacesALostGateway`.
