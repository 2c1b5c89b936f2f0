# Review of the test changes since dc4ce88c

A tester model that wrote none of them read every change to an existing test or checker. `test/faults` had none. The verdicts come from reading.

| Change | Verdict |
|---|---|
| `isUnauthorizedForward` in the simulation (a75083c9) | Narrower in two ways: it excuses one record, and only if its author has lost that move. But it no longer required that an unauthorized depot has held the move, so it also excused a record that depots had only forwarded. **Restored:** both conditions now apply |
| `replaceHistory`, and the fleet record of a simulated server | The first joins two equal blocks. The second stands for the file beside the configuration, which an empty disk keeps |
| `undoMoveThatDepotMissed` checks the order instead of the document count | As strict: it also refuses a hidden state, and only one new caller has a second order |
| `TestReaderAtALaggingDepotReportsARefusalUntilThatHasCaughtUp` was removed | Right: it required the wrong answer of bug 310. Its other checks moved to the test that was expected to fail |
| The drain test no longer waits for `caught_up` while a tablet writes (8e53a51d) | As strict in its outcome: it requires a completed exchange with the new pair at that point, and `caught_up` once the writes end |
| `TestOldRemovalKeepsTheRequestForAForwardedEdit` gives its depot the profile of a depot (5cb62067) | Right, with the same assertions: it tests a record that a depot forwards |
| The fixture of format 6 was written again | Right: that format is unreleased, and the test reads two more paths |
| The tests of bugs 1310, 1350, 1401, 1441, 1470, 1472, 1500, 1635, 1636, 1720 and 1760 | Stricter: more cases, fewer syncs, or no expected failure |
| `refuseRequests`, `repeatPushToAForeignDepot`, `pushOverruledCreationFirst` | Extracted with the same assertions |

## The changes before the final CI

Another tester model read these, and ran them with planted defects.

| Change | Verdict |
|---|---|
| The simulation's reference has the rule of bug 1441 (0513ef27) | Right. In seed 19 a hub moves an order from `b` to `a`, while a depot of 0.4.0 that holds only `b` and `c` moves its stale copy. Following that move would let the depot take the order from a crew that it may not read. The tablet stays with the hubs, and keeps both leaves |
| Its strictness | It still requires one result. Seed 19 passed 30 of 30 runs. With `mayReplaceChannels` always true, its first run failed with "wrong channels". It trusts the stored `Source`, as for other moves. The opposite defect, in which no such move follows, passes seeds 1 to 200, and fails the three tests of bug 1441 |
| The fix of bug 2000 (3f3c79d5) | Right, by reading. `hasRequestedCreation` requires `isDryRun`, and `refused` requires `forbidsMoves`. Only `judgePushOnce` sets those, on handles of its own. The only other assignment in `admitPush` is to the returned state, and `admitChange` assigns only to local values |
| The test of bug 1923 computes a checksum (8e4a5749) | As strict: it refuses a start that fails at the checksum, and it fails without the condition that this bug added to `restoreFleetRecord` |
| The expected failure of bug 1960 (11d00d16) | It depends on the interleaving, and passes only if all 16 recover. It failed with the expected message in 13 of 13 runs, and in 2 of 2 with `-race`, which took 25 and 32 s on a busy machine. At its author's rate of four in five, the chance of a pass is below 1 in 10^11 |
