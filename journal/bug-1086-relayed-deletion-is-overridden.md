# Bug 1086: a relayed deletion loses its delete conflict

**Found by** a tester model with `overridden_mark_hides_deletion.py`, in the fix of [bug 1081](bug-1081-false-conflict-undoes-a-merged-edit.md). It does not occur at f43f6a5e.

**How it shows.** A client deletes an order on a cut-off depot. The hub edits it 120 times at a `revs_limit` of 100, and gets a conflict that forks before the deleted revision.
PouchDB pulls from both, and pushes to the hub. When the depot returns, neither node lists the delete conflict. Without that push, both do.

**Cause.** The push equals the deletion of a false conflict, so the hub marks the tombstone as an overridden deletion. In a join, that mark prevails over the depot's open one.

**First fix, in part.** The mark only protects automatic merges, so a server sets it only with `auto_merge`. That left such servers, and tablets, which do not know the setting.
Removing the mark would restore bug 1081, which undoes an edit.

**Fix.** The mark is a third kind, *presumed*. It acts as an overridden one, but any other mark of the tombstone prevails in a join, and no resolution raises it.
So the depot's open mark lists the delete conflict on every node. The marks that an old tablet derives treat it as no mark.

**Cost.** The encoding of a mark has a third value. If a stock client pushes the deletion of a false conflict to two nodes, and one takes it for a deletion, a delete conflict is now listed.
A tombstone that arrives while `auto_merge` is off has no mark. If the setting was on before and is turned on again, bug 1081 can apply to it.

**Tests.** `TestRelayedDeletionStaysADeleteConflict`, `TestRelayedDeletionStaysADeleteConflictWithAutomaticMerges`. The property tests of package `routing` generate the third kind.
The script passes with `auto_merge`, also with a tablet of 0.5.0 in the fleet, and so does that of bug 1081.

**Tried by a tester model** with PouchDB, two hubs, a depot, `auto_merge` and a restart: all three list the delete conflict, which none did at a3e647b6, and a resolution ends it.
