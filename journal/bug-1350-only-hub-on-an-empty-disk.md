# Bug 1350: the only hub on an empty disk rejects its depots

**Found by** a tester model with `only_hub_on_empty_disk.py`. 0.5.0 has it too.

**How it shows.** The only hub starts with its configuration and an empty directory, as `docs/recovery.md` advised. `/_up` is 200 and every order is 404.
It rejects every token, so each depot answers 503 to its tablets. `override-recovery` changes nothing. With a restored backup, the orders returned.

**Cause.** A hub without a source cannot tell an empty disk from a new fleet. It takes records only from a sender that names one of its keys; [that is deliberate](hub-identity.md), because any other sender could withhold revocations.

**Fix.** None. The hub would have to keep the fleet's oldest key and its depots' names beside its identity key, and then wait as a restored hub does.
The manual now names the exception and the remedy. After one depot got a new token, its order returned, and the hub accepted an earlier tablet token.

A second model weighed three designs, and built none:

- Refusing to serve if the identity key is beside the configuration but not in the directory. An empty directory without an upstream must stay a new node, as in 0.5.0, and that would also block the remedy.
- Waiting once a sender presents a key that this identity has signed. A stolen, revoked token could then stop a hub that was reset on purpose.
- The file above. Each change of a depot's credential must rewrite it, in a directory that may be read-only, and a stale one admits a revoked depot. This is the design left to try.

**Test.** `TestOnlyHubOnAnEmptyDiskAdmitsItsDepot` is expected to fail.
