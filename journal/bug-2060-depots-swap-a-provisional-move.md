# Bug 2060: two depots swap their copies of a provisional move

**Found by** seed 960014629 of the simulation, which does not end in practice at b0c84377. Replay it only with a timeout. It is not in the lists of failed seeds.

**How it shows.** Two depots are cut off from the hubs, and each is the other's upstream. One reassigns an order. Both then request and commit it once per round trip,
and a tablet of the former crew requests its removal each time. The revisions and channels do not change.
Simulated time does advance, by about 0.3 ms per round trip, so the next 30 s would take about 100,000 rounds.

**Cause.** The first depot issues the move without an author. The second admits the push, and issues the same move with the first as its author, at its own time.
The copies have different digests, and each covers the other, so `routing.Pull` replaces the local copy with the served one.
If the two pulls cross, the depots swap their copies, and each offers its new state to the other. The loop ends when one depot merges before it answers.
The rule dates from 036981dd. The test fails at dc4ce88c too.

**Measured.** An in-process fleet with a read delay of 20 ms ran 16 times, with different start times and edits. Two runs looped, for about 75 and 595 commits, and then converged.
That depends on scheduling, so it is no test. It has not been tried on separate processes.

**Not fixed.** No fix was tried. `Pull` could keep the first in rank of two provisional copies, as `Join` does. But an upstream issues a pushed move itself,
so a client could then keep a digest that its upstream never adopts. That needs a run of the whole simulation.

**Test.** `TestCrossedPullsOfAProvisionalMoveConverge`, which is expected to fail. It covers the merge rule, not the sessions.
