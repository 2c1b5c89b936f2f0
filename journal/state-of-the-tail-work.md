# The work on the long tail: what landed, and what is untested

## Speed

| Subject | Result on one machine | Record |
|---|---|---|
| Roaming to a lagging or replaced hub | 1.25 to 1.43 times the bytes, from over 6. The slowest catch-up at 300 ms and 1 Mbit/s takes 3.15 s, from 10.8; the target is 2.8 | [manifests.md](manifests.md) |
| A starved hub | p99 of 0.8 to 1.6 s, from 2.3 to 10. At half its speed, 1.6 to 2.3; the target is 1 | [load-balancing.md](load-balancing.md) |
| A hub's processor time | A few percent. Neither tuning Pebble nor cheaper sending approaches 30 ms | [cold-edits.md](cold-edits.md), [typical-catch-up.md](typical-catch-up.md) |

At [full size](where-the-time-goes-after-the-tail-work.md) one of five targets is met, and an overload showed bug 1110.

A deeper level 0 (947ef5fe) saved 8% of an edit's processor time. It was left out, because its effect on the p99 was not measured and it takes more disk.

## CI

| Commit | Result | Cause |
|---|---|---|
| a1b81b64 | Failed | A new test broke a new lint rule. A test of `import` expected a refusal that the fix of bug 794 had ended |
| ec4e718a | Failed | [Bug 1152's fix](bug-1152-sync-beside-another-server.md) sent a test's syncs to another gateway, in a quarter of its runs (bug 1087) |
| 528c0357 | Failed | In the set-up of a sharded storm, the roaming tablet got an intermediate revision of the load from the second gateway. The harness compared the two gateways first, so both could lag and agree, and only the first was then compared with the hubs. It now compares the hubs first. That cause is from reading: 37 further set-ups did not repeat it |

[overloaded-fault-test.md](overloaded-fault-test.md) has the cause of the last refusal, and [intermittent-test-failures.md](intermittent-test-failures.md) the other causes that were removed.
One further failure of a test with three hubs was [bug 1171](bug-1171-revoked-hub-beside-blocked-peers.md).

## Testers

Tester models tried each fix of the first hour, and each change for speed apart from the block size and the savings in memory and decoding. They found no fault in the changes for speed.
The other fixes had caused or widened bugs 1080 to 1083, 1085, 1086, 1100 and 1130, of which 1081 removed a confirmed edit from the winner. They also found the older bugs 1084, 1090, 1091, 1120 and 1131.

The fix of the loss 1090 caused the passing refusals 1160 and 1161, and stays because the loss was worse.

No second tester model has run the fixes of bugs 1086, 1100 and 1153, nor those of 692 and 738 on real processes.

## Leads without a bug number

- With one hub and forced empty disks, about one seed in 1,400 fails. Two leak a revision to another channel, and one loses a move. [Bug 1090's record](bug-1090-depot-confirms-a-lost-edit.md) lists them.
- Once, a continuous tablet that was caught up showed two wide orders that its replaced depot did not.
- Repeating an administrator's password probably counts as a replacement (bug 1084).
- An upload of a retained attachment never resumes, and a refused one is sent again in every sync.
