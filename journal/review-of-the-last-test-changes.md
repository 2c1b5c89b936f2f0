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
