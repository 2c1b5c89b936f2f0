# Bug 950: after a restore, a shard that had moved since the backup was served incomplete

**Found by** a tester model, with `restore_after_move.py`.

**How it showed.** Every hub lost its disk, and one region was restored from backups that preceded a move. `_all_docs` answered 200 with 15,041 of 20,000 documents, for up to 1 s.

**Cause.** The gateways returned the newer map, so the restored replica was leaving. The two active replicas were empty, and each is the other's only source, so they ended their recovery together.
The leaving replica refused to push to a recovering one.

**Fix.** A replica that recovers without a complete source asks every other hub whether it holds the shard, and waits for the upload of each that does. It asks nobody if the shard has never moved.
A leaving replica now pushes to a recovering target, but still deletes itself only after a push to complete ones. Its documents mark the target's disk as old, and it counts as no witness.

**Cost.** If both replicas of a moved shard are lost, every hub must answer before it serves. `override-recovery` or `remove-hub --force` ends that wait.

**Test.** `TestRestoredFleetAwaitsTheReplicaThatAShardHasLeft`. The script did not show the fault in one run on the loaded machine; the test failed 3 of 3 times without the fix.
