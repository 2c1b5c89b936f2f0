# Bug 799: an imported retention stops the confirmations of two hubs

**Found** by a tester model, in one run: after an admin's `PUT /{db}/_retained` in a fleet without on-demand nodes, `w=2` on that hub answered 202. By the code, drops stop too, and `import` and a shard's move can do the same.

**Cause.** `ImportRetention` and `ImportReplicaState` call `Database.NoteOnDemandNodes` without replacing the open sessions. `followReplicasLocked` ignores a session that has not announced that flag.

**Open; no code was tried.** `followReplicasLocked` should end such a session itself. A page of former channels should not set the flag at all.
