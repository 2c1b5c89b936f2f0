# Bug 798: an empty depot waits up to 31 s for a paused hub

**Found** by a tester model, as a cost of the fix of bug 879; it served after 0.4 s before. `Machine.hasUntriedServer` awaits `runPulls`, which tries the upstreams in turn.

**Cause.** Each such pull was a whole one-shot sync, which makes four passes with growing timeouts.

**Fix.** The pull ends at the first timeout of a server that has accepted no session, which takes 12 s. A server that refuses or breaks a session still gets every pass.

**Cost.** A hub that stays silent for 12 s counts as unreachable, so the depot can serve without the writes that only this hub has. They arrive later.

**Test.** `TestEmptyDepotWaitsForOneTimeoutOfASilentHub`.

A tester model paused each hub in turn, on separate processes. The empty depot served after 12.2 and 12.5 s.
