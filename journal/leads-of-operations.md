# Leads about the operator's tools

A tester model followed the manual's procedures on separate processes, while three nodes wrote, and compared every acknowledged write and photo on each node afterwards.

## Earlier leads

| Lead | Result |
|---|---|
| The only hub on an empty disk rejects its depot's token | Confirmed: [bug 1350](bug-1350-only-hub-on-an-empty-disk.md) |
| A depot whose link logs in by password frees photos that an offline edit needs | Confirmed for a rollback: [bug 1359](bug-1359-password-depot-loses-retained-photos.md) |
| Single-hub rollbacks with key rotations stall | A token that a later key has signed or renewed got 401: [bug 1358](bug-1358-rollback-undoes-access-changes.md). With new tokens, rollbacks to 0.4.0 and 0.5.0 after two rotations converged |
| A depot on a full disk forgets its 503 if it restarts while cut off | Confirmed: [bug 1357](bug-1357-full-depot-forgets-its-refusal.md). A logout gets 507 there |
| The backup of a recovering hub hides the alarm, or loses revocations | Refuted, in one run. It got 503 until the depot had returned its records. The first one that succeeded had the revocation, and a restore that lacked a dropped edit raised the alarm |
| `GET /_backup?object_references=true` from another site creates a hold | Confirmed: [bug 1355](bug-1355-another-site-creates-a-hold.md) |
| A killed tablet counts its downloads as pending | Confirmed: [bug 1356](bug-1356-crash-makes-downloads-pending.md) |

## Procedures that passed

- Upgrades from all five releases, killing one node at a time. Rollbacks to 0.4.0 and 0.5.0 with one hub and with two, and a second upgrade.
- Revoking every key of a hub, renewing certificates, and then losing the hubs' disks.
- `objects migrate`, and the restore of a backup with references, also after shard moves.
- A conversion with a killed new hub; adding, draining and removing hubs and gateways; the loss of every disk of a sharded fleet, which took 28 to 41 s.
- Export, import and the quarantine on sharded hubs.
- Random shard moves, drains, assignments and rotations, each with a killed, paused, emptied or restored server, apart from the depot below.

Bugs 1351 to 1354 came from the same runs.

## New leads

- After `shard remove-hub`, a hub whose `shards.hub` lists only itself and the removed hub never recovers an empty disk, and its 503 names no cause. The manual says to keep that list current, but no command prints the step.
- `coppice sync` on a stopped hub of a sharded fleet says that the database does not exist.
- Once, on an overloaded machine, an empty depot behind gateways logged no error and still answered 503 after 70 s, during a shard move. Of 40 repetitions, one took 36 s and the others at most 5 s.
- Read, not run: over plain HTTP to another host, a browser's navigation has neither `Sec-Fetch-Site` nor `Origin`, so the check of bug 1355 passes it.
- Read, not run: each `GET /_backup` from another site takes one entry of the bounded list of unconfirmed backups.

## The last test

Another tester model ran this on separate processes before the release of 0.6.0.

| Lead | Result |
|---|---|
| A crash between the two writes of a credential change loses a concurrent leaf | Confirmed by a unit test, and fixed: [bug 1660](bug-1660-interrupted-commit-loses-a-statement.md) |
| Peers keep retrying a retention of an absent document | Confirmed and fixed: [bug 1661](bug-1661-retention-of-an-absent-document.md) |
| A restored hub answers 503 while its peer is down, although its depot reaches it | As designed: the peer may hold later edits. After `override-recovery` the depot returned its edit. The manual now says so |
| A depot lists one refused order once for each sender | As designed: each entry is another push, with its own reason. The manual now says so |
| A retention sync fails if its offset query overtakes the upload | Read, not run. The sync exits with 6 and keeps its progress, and the rollback steps repeat it until it succeeds |

These passed, with every acknowledged edit or token compared afterwards:

- 15 runs of 4 to 7 minutes, with one hub, two, or shards: random group moves, replaced credentials and rotations, each with a killed, paused, emptied or restored server. Eight also revoked every key, and replaced lost hubs.
- Upgrades from 0.4.0 and 0.5.0 under load, then restores of the earlier backups. Changes of access that alternate between an earlier hub and an upgraded one.
- Rollbacks to both releases with moves and conflicts, and a second upgrade. A conversion to shards with tablets of 0.5.0.
- One hub's backup restored as the other hub, or as a depot.
- The quarantine through replaced disks, a conversion and shard moves. A restore of every hub returns released records to it, unless another node has the edit.
- 154 successful exports during shard moves and restarts. The other 303 exited with 6.

Found: [bug 1662](bug-1662-depot-of-a-group-is-never-ready.md) and [bug 1663](bug-1663-tablet-keeps-an-order-of-its-former-crew.md). The manual had no steps for the loss of every hub with its configuration, and now has.

Leads that are left:

- A tablet that joins a crew of another depot uploads all its former orders with their photos, because that is how the depot learns their removals: 8.9 MB for 3,000 orders and 6 MB of photos. Past 1,000 it lists some as refused for a few seconds.

Two more leads became [bug 1820](bug-1820-release-stops-at-a-duplicate.md) and [bug 1821](bug-1821-stale-server-undoes-a-reversal.md).
