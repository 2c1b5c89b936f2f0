# Bug 1086: a relayed deletion loses its delete conflict

**Found by** a tester model with `overridden_mark_hides_deletion.py`, in the fix of [bug 1081](bug-1081-false-conflict-undoes-a-merged-edit.md). It does not occur at f43f6a5e.

**How it shows.** A client deletes an order on a cut-off depot. The hub edits it 120 times at a `revs_limit` of 100, and gets a conflict that forks before the deleted revision.
PouchDB pulls from both, and pushes to the hub. When the depot returns, neither node lists the delete conflict. Without that push, both do.

**Cause.** The push equals the deletion of a false conflict, so the hub marks the tombstone as an overridden deletion. In a join, that mark prevails over the depot's open one.

**Fix, in part.** The mark only protects automatic merges, so a server now sets it only with `auto_merge`, which is off by default.

**Cost.** A tombstone that arrives while `auto_merge` is off has no mark. If the setting was on before and is turned on again, bug 1081 can apply to it.

**Open** with `auto_merge`, and for a push to a tablet, which does not know that setting. It needs a third kind of mark, which yields to an open deletion in a join.
Removing the mark would restore bug 1081, which undoes an edit.

**Tests.** `TestRelayedDeletionStaysADeleteConflict`. `TestRelayedDeletionStaysADeleteConflictWithAutomaticMerges` is expected to fail.
