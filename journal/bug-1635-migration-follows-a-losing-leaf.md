# Bug 1635: a migration gives a conflicted order to the crew of its losing leaf

**Found by** a tester model, with CouchDB, no fault, and random histories that were copied four times. A dispatcher has reassigned an order, and the former crew's offline edit is a losing leaf when the order is first copied.

**How it shows.** Only the former crew reads the order. The conflict is listed, and a tombstone on the loser leaves a channel conflict. Release 0.5.0 gave the order to both crews.

**Cause.** The winner creates the document. The loser then names a channel that is new to the server, which `routing.isStockMove` takes for a move.

**Fix.** The copy writes the live leaves of such a document one by one. For a leaf that starts a branch with other channels, it reads the common ancestor with the leaf of the current channels.
A leaf with the ancestor's channels has changed nothing, and is written with `HasFormerChannels`: it is no move, and its channels join the history, so that its crew's further edits are admitted.
If the source lacks that body, a leaf from before the current assignment moves the order only as the winner. Each leaf is judged against the stored document, so a later batch or a later copy gets the same result.

| Option that was not built | Objection |
|---|---|
| Write the winner last, or infer no move from the first copy | A reassignment that loses to five offline edits would no longer hold |
| Write the leaves with the ancestor's channels first | It does not cover a loser that reaches CouchDB after the first copy |

Random histories of 400 orders were copied four times from CouchDB. The table counts the conflicts that were not with the reassignment's crew, for two seeds:

| CouchDB | With the loser's crew, before | After | With the winner's crew, before | After |
|---|---|---|---|---|
| Without compaction | 9, 8 | 0, 0 | 10, 6 | 1, 1 |
| With its automatic compaction | 9, 8 | 0, 0 | 10, 6 | 10, 7 |

**Cost.** Two more requests and a separate write for each such leaf. It is set aside while the source fails to read the ancestor.
Without the ancestor's body, a losing reassignment from before the first copy no longer holds, and a loser holds if the winner has moved the order there and back between two copies (2 of 800 orders in two more seeds). If CouchDB later resolves a copied conflict against the current channels, a channel conflict is listed, as before.

**Tests.** `TestCopiedReassignmentHoldsBesideAFormerCrewsLosingEdit`, and those of `internal/couchclient/pull_moves_test.go`.

**Retest.** A tester model copied 30 scripted histories from CouchDB, some with attachments, and ran continuous replication in both directions with 300 orders and three seeds, one with a killed hub.
A proxy failed the added reads in 11 ways, and the next copy had the right channels each time. It found bugs [1940](bug-1940-compacted-reversed-move.md) and [1941](bug-1941-indirect-copy-loses-routing.md).
On a busy machine, 2,000 orders that all have such a conflict took 2.8 to 3.8 s, against 0.5 to 0.6 s with dc4ce88c.
