# Bug 1699: a tablet lists an order as refused that every server has

**Found by** seed 951000103 of the simulation with `-unreliable`, at dca7ef01. **Open.** It is no regression: the seed passes at dc4ce88c, but the test fails there with the same message.

**How it shows.** A tablet creates an order, and a lagging hub creates the same id. While that hub is catching up, a sync of the tablet reports the order as in the quarantine,
because it follows a creation that has not reached the server. An hour later both hubs, the depot and the tablet have the same digest.
The tablet is connected to its depot, and still reports one pending and refused edit, so it is not caught up. Nothing is lost.

**Cause.** The tablet's ledger was printed at each acknowledgement of the seed. Its continuous session was with the depot, which had acknowledged sequence 2550 with no refusal.
A one-shot sync with the lagging hub acknowledged the same sequence 7 s later, with the refusal. Among equal sequences, `Ledger.GetNewest` takes the record that was acknowledged last.
The tablet opens no further session with that hub, and an idle session repeats no acknowledgement, so nothing replaces that record.
The second creation is incidental: a move that the hub lacks has the same result. In the test, the tablet's next edit, sync with the depot, or reconnection ends the refusal.

**Not tried.** The continuous session's acknowledgement could be applied again after a one-shot sync. A disconnected depot's acknowledgement would then hide a hub's final refusal
that the caller has just seen. Repeating the sync with the refusing server until it accepts would be exact, but needs a retry loop.

**Test.** `TestRefusalOfAOneShotSyncEndsOnceTheLaggingHubHasTheDocument` is expected to fail, and did in 200 of 200 runs.
Its first version passed: if the continuous session has been idle for 3 minutes, a new one replaces it 250 ms after the sync, and acknowledges again. Why it is replaced was not traced.

**Seed 960010062** shows it on a depot, with no sync by a user. Its ledger was printed at each acknowledgement. The connected hub had acknowledged sequence 22 with no refusal.
125 ms later `runStandbySyncs` ended a one-shot sync with another hub, which still lacked a move, and acknowledged 22 with the refusal. The seed is not in `failed_seeds`.
