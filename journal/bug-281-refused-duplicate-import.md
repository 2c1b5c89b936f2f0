# Bug 281: a depot lists a document as refused although the hub has all its revisions

**Found by** the simulation, seeds 134006252 and 141008865. A stock client pushed an existing revision to a depot whose credential neither reads nor writes the order's channel.
The tablets then delivered every leaf to the hubs. The depot kept the order, and reported one refused edit for good.

**Cause.** The import gives the revision a dot of the depot. The hub rightly refuses that push, and echoes a removal to a node without a read grant only if it has
the node's whole version vector. The simulation excuses this only while the imported revision is a leaf; in this seed it was an ancestor. The checker is unchanged, so the seed still fails.

**Open.** One attempt let the hub echo the removal to such a depot whenever it has the listed leaves. The test passed, but the removal also covered a delete conflict
that only the depot had recorded for the same leaves. It would also tell the depot whether a foreign document has a guessed
revision id, which is a hash of its content, and would confirm a counter that no hub holds. Nothing is lost.

**Test.** `TestDepotWithoutAGrantDropsAnImportThatTheHubHas` is expected to fail.

**Still open.** The push is now a pending record without a client, which the hub judges by the depot's grants. Acknowledging it would confirm a guessed revision id.
The test now checks the refusal, and that a discard ends it. `TestDepotWithoutAGrantListsNoRefusalOfARevisionThatTheHubHas` is expected to fail.

**A revoked author.** A tester model found the same refusal in a run of the [promise check](promises-of-0.6.0.md), and repeated it on real processes. A cut-off depot holds a tablet's push as a pending record,
the hubs get that edit by another route, and the tablet is revoked. `receiveRecord` refuses the record although the document covers it, so as not to confirm a revision id. The hub deletes its own copy.
The depot then never catches up, and names a quarantine that is empty. A discard on the depot ends that. Without the revocation the depot catches up. No fix was tried.
`TestDepotCatchesUpWithACoveredRecordOfARevokedTablet` is expected to fail.
