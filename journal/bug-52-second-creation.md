# Bug 52: creating another crew's id through a depot gave access to its order

**Found by** the tester model of access control.

**How it showed.** A tablet created an id on a cut-off depot, while the hub had that id for another crew. Afterwards both crews held the order, for good.
If the hub's order was deleted, the tablet's crew took it over, with the tombstone's body and the other crew's offline edits.

**Cause.** Only a hub overruled a second creation, only against a live document, and only if the two states shared no writer. A depot that pulled first
joined them, served the union, and uploaded a state that counted as related.

**Fix.** `internal/residency/creations.go` decides on every node, in the merge that joins the two. A hub's channels hold, also those of a deleted document.
Between two nodes that are no hubs, a state that came from an upstream holds (a new record flag tells), then the later move, then the server's.
The second creation also stays overruled if it is moved later, or if an older depot has joined it: the sender has never had the stored channels, and either
the document was never moved, or the paths show different first revisions.

**Tests.** `testdata/creations.txt`, the model's workload "the first creation holds", and `internal/store/second_creation_test.go`.

**Attempts that failed in the model.**

| Rule | Counterexample |
|---|---|
| Every depot restates its own creation | Two depots that are each other's clients overrule each other without end. They now stop once the client has both |
| Between depots, the later move holds | A tablet moves its creation before it uploads, and outranks the hub's document on the depot. Hence the flag |
| A sender routed by another first revision is another creation | Two creations in one channel, of which the second is then moved |
| Mark every new channel as never assigned | The former channels of the real document got the mark, and its next move looked like another creation |

The first version then failed 6 of 20,000 simulation seeds:

| Seed | Cause | Now |
|---|---|---|
| 102001608 | A depot overruled the hub's decision that a tablet carried, without end | It follows a client that has seen its own decision |
| 102004679 | The hub kept its channels after a reader had moved its only leaf | That is a move |
| 102013313, 102019763 | A depot with a second creation marked the first one's former channel, and a restored hub overruled its own lost move | A mark alone overrules no move, and nothing overrules a later move of a hub |
| 102012128 | A stale tablet kept its root against a depot's related state | Against an upstream, only in the first merge |
| 102018542 | The checker took a stock revision without a path for a known descendant | It uses `MustSupersede` |

`TestFixtures` then showed that an administrator's tablet, which counts as a hub, regained a reassigned order by creating its id. Such a creation now adds no former channel.

**Cost.** Two version vector entries for a document with two creations. One flag in format 4. An id that is reused for another crew on a node which lacks its
tombstone now goes to the former crew, as a delete conflict; a reuse on a node that has the tombstone is routed by its own channels.

A depot of 0.3.0 or earlier can join the two before the hub sees them. A leaf in its conflict that names only new channels is therefore a move only if the hub finds one of its
ancestors on a path or in its fingerprints. That depot's own move after more than `revs_limit` offline edits is then overruled, which keeps the document from strangers.
Only the scenario shows this case: with real 0.2.0 and 0.3.0 depots on a link, the hub kept its channels before the change too.

**Ad hoc sessions.** A `_replicate` has an administrator's authority, so its receiver united the creations as two hubs do, whether it copied to a depot or from one.
The roles of the two ends now decide, as on a link. A depot of 0.3.0 still unites them and records that as a move. A hub overrules it if the added channels were never current, and only leaves of another creation name them.
The last four scenarios and the model's two workloads with ad hoc sessions show that. With real processes, a depot of this release, of 0.3.0 and of 0.2.0 left the order with both crews before, and with one after.

The first attempt treated every depot as a reader. In model seed 895, two hubs that could not reach each other then overruled each other without end through one depot's continuous sessions.
A depot with an administrator's authority that has seen the hub's assignment therefore still counts as a hub.
Cost: a stock peer's unrelated root in a new channel adds no channel if it enters through a depot of an earlier release.

The tester model of that fix showed that a tablet's `_replicate` push still united the creations. A tablet now counts as a depot does: the scenario with `push tablet hub hub`.

**Left.** The same tester model found a regression. A 0.3.0 depot gets a stock peer's branch from the shared root in a new channel, and edits it more than `revs_limit` times offline.
The hub takes it for a second creation and does not add the channel. Both leaves are kept. `testdata/open/old_depot_pruned_branch.txt` is expected to fail.
Requiring an unpruned path in `hasUnitedCreations` fixed that with real processes, but the scenario of a 0.3.0 depot that unites two creations then leaked in its pruned variant.
The paths do not distinguish the two cases, so the hub refuses the access.
