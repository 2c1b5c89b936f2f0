# Bug 1699: a tablet lists an order as refused that every server has

**Found by** seed 951000103 of the simulation with `-unreliable`, at dca7ef01. **Open, and not diagnosed.** It was not run on an earlier commit.

**How it shows.** A tablet creates an order, and a lagging hub creates the same id. While that hub is catching up, a sync of the tablet reports the order as in the quarantine,
because it follows a creation that has not reached the server. An hour later both hubs, the depot and the tablet have the same digest.
The tablet is connected to its depot, and still reports one pending and refused edit, so it is not caught up. Nothing is lost.

**Lead.** The refusal may be the lagging hub's, which the tablet keeps because it does not sync with that hub again. That was not checked.

**No test.** Replay the seed at that commit: `go run ./test/simulation/cmd/simulate -unreliable -replay 951000103`.
