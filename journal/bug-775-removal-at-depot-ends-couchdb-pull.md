# Bug 775: a reassignment ends CouchDB's pull from a depot

**Found by** a tester model, with `removal_at_depot_ends_couchdb_pull.py`.

**How it shows.** An order leaves the depot's channels between the feed and the fetch. CouchDB's `_replicate` ends with 500 `missing_doc`.

**Cause.** `HasSupersededAll` needs the descendant, but a depot gets only a removal. So `getOpenRevisions` answers "missing".

**Open; no code was tried.**

**Test.** `TestCouchDBReplicatorContinuesAfterARemovalAtADepot` is expected to fail.
