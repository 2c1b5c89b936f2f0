# Bug 798: an empty depot waits up to 31 s for a paused hub

**Found** by a tester model, as a cost of the fix of bug 879; it served after 0.4 s before. `Machine.hasUntriedServer` awaits `runPulls`, which tries the upstreams in turn.

**Open; no code was tried.** Each further upstream should get the 10 s of any other source.
