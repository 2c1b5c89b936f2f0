# Bug 775: a reassignment ends CouchDB's pull from a depot

**Found by** a tester model, with `removal_at_depot_ends_couchdb_pull.py`.

**How it shows.** An order leaves the depot's channels between the feed and the fetch. CouchDB's `_replicate` ends with 500 `missing_doc`.

**Cause.** `HasSupersededAll` needs the descendant, but a depot gets only a removal. So `getOpenRevisions` answers "missing".

**Fix.** A server remembers every leaf that its feed lists to CouchDB's replicator, for any credential. If it no longer holds a listed leaf, it answers with the skip marker.
Its own feed lists the document again if that returns. A revision that only another server has listed is still missing, as [bug 227](bug-227-replicator-skips-on-a-lagging-server.md) requires.

**Rejected by reasoning.** Skipping every hidden or dropped document needs no memory, but a lagging depot would then skip an order that has returned and that another server has listed.

**Cost.** A reader without session affinity may skip such an order if this depot also listed the same leaf in the last ten minutes. It gets the order with its next request for this depot's feed.
The cache has 262,144 hashes instead of 65,536 whole keys, about 30 MB by calculation. A restart empties it.

**Test.** `TestCouchDBReplicatorContinuesAfterARemovalAtADepot`. The script passes with CouchDB 3.3.1.

**Tried by a tester model:** CouchDB and PouchDB pulled from a hub, a sharded hub and a depot through a slow proxy, while about 340 orders moved and were edited. No leaf was skipped for good, and no later body reached the former crew.
