# Bug 233: a pull by `selector` opened a false delete conflict

**Found by** the developer model of the clients, in a search for the mistake of bug 228.

**Symptom.** A moved order had a leaf of its former crew. On CouchDB, a resolution extended that leaf and deleted the other. A pull whose `selector` passed only the tombstone
opened a delete conflict, which stayed after the winner had arrived.

**Cause.** The pull omitted such a tombstone only if no live leaf at all would remain.

**Fix.** A remaining leaf counts only if it is within the current channels, or is the source's winner. In that case the deletion is real.

**Test.** `TestSelectorPullsNoTombstoneBesideALeafOfFormerChannels`.

**Cost.** The losing leaf stays live until a pull passes the winner.
