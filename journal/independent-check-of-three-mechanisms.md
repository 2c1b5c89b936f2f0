# Independent check of ids, witnesses and omitted content

The tester model wrote none of that code, and used fleets on a simulated clock. Real processes ran only in the existing suites.

## Attempts

| Scenario | Result |
|---|---|
| A tablet misses the acknowledgement of 30 edits, the hub adds 31, and the tablet returns through a replaced hub, its peer, a new depot or a depot without its channel | No conflict and no alarm (`TestMissedAcknowledgementCausesNoConflict`) |
| A depot forwards 60 edits with a pruned ancestor, and the second hub replays them | Only the true conflict (`TestForwardedEditsSupersedeTheirPrunedAncestorOnEveryHub`) |
| Two or three hubs restart together, with and without their depot; one peer is silent | All serve within 5 s |
| The same from snapshots or backups | [Bug 460](hub-witness.md), fixed |
| The only hub is restored after a reassignment. The edit came through two depots, one or two forwarding depots, or from a depot | The edit returns. A chain drops it after the next backup |
| An on-demand tablet is paused during its depot's outage | Only the order with the new photo waits, and arrives within 1 s of the uplink's return |
| It is full, or its budget is below the photo | It reports the disk, or keeps the photo |
| Fingerprints of format 4; empty tablets behind a copied server | Only read |

Seed 463817 of e5f99d07 loses a depot's edit to the defective device: a counter inflated by 1,024 was plausible beside a leaf of generation 5,000, which also opened the gap.
It presumably passed its checksum, as one in 32,768 does. That is the documented limit, so the simulation still reports it now and then.

## Changed tests and checkers

| Commit | Verdict |
|---|---|
| 5d27dd18, a5582e91, 3ab6519a, b6ff8814, a0d43cb5, e0778c6b | As strict as the new rules allow. Each added override replaces a start that the rule now refuses |
| 6add9252 | Stricter, except that a lost server disk excuses the alarm for an unacknowledged edit. That is a documented limit |
| f22fe600, 4bc3e897 | They narrow bugs 22 and 25 to an unacknowledged edit and to a server as the receiver. With a tablet as the receiver, the test of bug 25 still loses the edit, in a gap |
| f10a86cd | `TestOnDemandTabletCarriesContentThatNoHubHolds` replaces the deleted test |
| a4f8cc11 | It removed the alarm for an old backup of an earlier release, which the upgrade tests caught. That has been restored |
| 3e24b981 | It excused an unconfirmed absence on every node of every fleet. Now only a fleet with a restricted credential has that excuse, and no hub |

## Arguments that no fix is possible

| Bug | Verdict |
|---|---|
| 19, 22, 24, 34, 90, 168 | They hold, and are in `docs/limits.md`. That of 34 holds only with the fix of bug 460 |
| 6 | It holds for today's bytes only. The lasting case needs over `revs_limit` unsent local edits, whose parents the node knew; keeping their path until the acknowledgement would link them. The row stays |
| 254, a move to a channel that the depot may not read | It holds: the depot sees the same whether or not a hub has accepted that move by another route |
| 254, a tablet without a subscription | A fix exists: only a subscriber records which states it has pulled, and any tablet could. It is a known issue again (`TestTabletWithoutASubscriptionFollowsADiscard`) |
| 222 | It needed a hub of 0.3.0, which no longer syncs. 50d1efff deleted its test with the code |
