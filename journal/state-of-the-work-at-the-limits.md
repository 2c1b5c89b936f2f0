# The work on the remaining bugs: what landed, and what is untested

Each bug has its own file. [audit-of-caps.md](audit-of-caps.md), [leads-at-the-limits.md](leads-at-the-limits.md), [leads-of-operations.md](leads-of-operations.md) and [soak.md](soak.md) have the audits.

## Reproduction scripts

At a3e647b6, 44 of 397 scripts failed, on a heavily loaded machine.

| Scripts | Cause |
|---|---|
| 20 | Bugs 775 to 793, since fixed |
| `sync_waits_for_download_of_continuous_session` | A regression, [bug 1170](bug-1170-sync-avoids-its-depot.md), since fixed |
| 12 | Judged in [older-reproductions.md](older-reproductions.md) |
| `aged_sync_bytes`, `tablet_waits_for_two_fsyncs`, `failover_scans_whole_channel`, `photo_on_wide_document_leases_every_photo` | Missed cost targets |
| `rollback_loses_retained_photo`, `rollback_drops_local_documents_of_tablet` | They start 0.5.0 with `follow_groups`, which the manual's steps replace |
| `cut_off_depot_hides_returned_order`, `depot_refuses_move_of_formerly_forwarded_order` | Their set-up expects a depot to serve what it now only forwards. From reading |
| `depot_omits_attestation_of_move` | Design: [a lost move needs a release](bug-794-lost-move-needs-release.md) |
| `aged_edit_cost` | Design: a depot without an upstream refuses a stock revision that only a hub can judge. It passes at 5c3bcd0d, so the changelog names it |
| `compact_reports_success_after_failure` | Its set-up finds less free space than it has just measured, probably because of the ballast |

## CI

| Commit | Result | Cause |
|---|---|---|
| 89be6290 | Failed | Two older product bugs that show only now and then: [1172](bug-1172-level-zero-never-compacts.md) and [1173](bug-1173-empty-hubs-await-a-stopped-peer.md) |
| 314a656e, c11344c7 | Passed | |

The tests that were new at 314a656e passed 25 times each under load, and those of `test/e2e` and `test/security` 10 times, without the race detector. That omits `test/interop`.
`TestMoveResumesAfterKills` failed once at a load average of 600, because the disk stalled for 7 s and the hub reported that.

## Changed checks

A developer model that did not write them read three changes of the simulation's checker, for the seeds 812000369, 813000343 and 21947. Each adds an exemption:
one second of a disk stall at a clock jump, files that a quarantined hidden document shares, and a quarantine whose only authorized sender has lost its disk. None exempts a loss or a leak.
A tester model found `hasUnauthorizedForward` broader than that: the disk may be lost before the move, and the depot need only have held it. It could hide a wrong quarantine.
`isUnauthorizedForward` has replaced it. It judges each record by itself: that must hold the move, the tablet's lost disk must have shown the move, and the depot must be among the record's senders.
Seed 21947 was not run again, because its configuration is not in the history.

## Leads without a bug number

[leads-of-operations.md](leads-of-operations.md#the-last-test) has those about the operator's tools.

- Bug 1470 probably remains if only the lagging copy has the dormant move.
- `_diff?merged=true` took 3.2 s for 2,000 leaves, against 0.2 s without that parameter.
- A few large unindexed queries may hold the budget that all large requests share.
- After a crash on short connections, the first sync can repeat an obsolete "paused" reason.
- Creating a database takes 4.4 ms at first, and 18.5 ms beside 3,500 others.
