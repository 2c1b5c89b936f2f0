# Bug 1350: the only hub on an empty disk rejects its depots

**Found by** a tester model with `only_hub_on_empty_disk.py`. 0.5.0 has it too.

**How it shows.** The only hub starts with its configuration and an empty directory, as `docs/recovery.md` advised. `/_up` is 200 and every order is 404.
It rejects every token, so each depot answers 503 to its tablets. `override-recovery` changes nothing. With a restored backup, the orders returned.

**Cause.** A hub without a source cannot tell an empty disk from a new fleet. It takes records only from a sender that names one of its keys; [that is deliberate](hub-identity.md), because any other sender could withhold revocations.

**Fix.** A hub with a configuration file and no link keeps a *fleet record* beside that file: the signed pins and keys, the credentials of its depots, every revocation ([bug 1823](bug-1823-fleet-record-lacks-revocations.md)), and the witnesses of each database.
If the credentials are empty at a start, it stores those and marks every database as having lost data. It then equals a hub that was restored from a backup without documents, so the readiness machine has no new rule.
A node without a configuration file has no record, and an empty directory stays a new node.

The record is empty if every depot is revoked. No server could then return the revocations of tablets, so their tokens must stay invalid.

| Other design | Objection |
|---|---|
| Refuse to serve if the identity key is beside the configuration, but not in the directory | Every configured hub would wait, also one without a depot that could end the wait |
| Wait once a sender presents a key that this identity has signed | It answers 404 until then, and a stolen, revoked token could stop a hub that was reset on purpose |
| Record only the oldest key | A revoked depot could be the first to report, and withhold its own revocation |

**Cost.** To reset such a hub on purpose, delete the record too. The hub compares it at most once a second while the credentials change, and else once a minute, and writes it only if it differs.

**Limits.** With a read-only configuration directory the hub logs a warning, and behaves as before. The record can lag by a second, and is then as old as a backup from that moment.

**Tests.** `TestOnlyHubOnAnEmptyDiskAdmitsItsDepot`, `TestOnlyHubOnAnEmptyDiskAwaitsTheRevocationsAndOrdersOfItsDepot` and `TestOnlyHubOnAnEmptyDiskIsNewOnceItsDepotIsRevoked`. The tester's script passes on separate processes.

A tester model then emptied that hub at random among group moves, rotations and replaced depots, and killed it during its first start. No edit was lost. It found bug 1823.
