# Bug 799: an imported retention stopped the confirmations of two hubs

**Found** by a tester model: after an admin's `PUT /{db}/_retained` in a fleet without on-demand nodes, `w=2` on that hub answered 202. Drops stopped too.

**Cause.** `ImportRetention` and `ImportReplicaState` called `Database.NoteOnDemandNodes` without replacing the open sessions. `followReplicasLocked` ignores a session that has not announced that flag.

**Fix.** `followReplicasLocked` itself ends such a session, so no way of setting the flag can leave one open. Both imports set the flag through the node, which applies that rule at once.
A key of a former channel no longer sets it: every hub records those, also without on-demand nodes.

**Cost.** One reconnection after the first imported file.

**Test.** `TestHubConfirmsWritesAfterItsFirstImportedRetention`. On real processes, `w=2` answered 202 before the fix and 201 after it.
