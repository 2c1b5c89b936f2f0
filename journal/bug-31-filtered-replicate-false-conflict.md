# Bug 31: `doc_ids` and `selector` made false conflicts between Coppice nodes

**Found by** the tester model of sync. A repeated `_replicate` with either filter kept an unedited copy as a conflict once the source had pruned it, and revived a deleted document.

**Cause.** The native protocol filtered by channel only, so these requests silently used CouchDB's, which carries no version vector.

**Fix.** The native sender filters its feed. A pull sends the server a `Filter` message, under `CapabilityFilter`; a push needs nothing from the server.
Two local databases can now use these filters too.

**Options that lost.** Filtering at the receiver would work with older servers, but offers every id of the source for one requested document.
Listing ids through `_changes` and copying them in a second kind of session would have two checkpoints for one replication.

**Tests.** `TestFilteredReplicationMakesNoFalseConflict` and `TestContinuousReplicationAppliesEveryFilter`, each as a local copy, a pull, a push and a relay.

**Cost.** One message and one capability. A filtered pull takes a round trip more than an unfiltered one, and `doc_ids` scans the source's feed instead of looking up its ids.

**Left.** A source of 0.3.0 or earlier cannot apply the filter natively. A pull from it uses CouchDB's protocol, and says so in `warnings`.
