# Bug 776: a concurrent reassignment ends CouchDB's pull

**Found by** a tester model, with `concurrent_move_ends_couchdb_pull.py` and `listed_sole_leaf_ends_couchdb_pull.py`.

**How it shows.** A crew's edit is listed, and another hub's reassignment arrives before the fetch. CouchDB's `_replicate` ends with 500 `missing_doc`.

**Cause.** `recordListedLeaves` omits a sole leaf, on the assumption that a reassignment supersedes it. A concurrent one is its sibling.

**Fix.** The feed records every row for CouchDB's replicator; see [bug 775](bug-775-removal-at-depot-ends-couchdb-pull.md). The former crew can fetch only a leaf that was listed to it, and no later body.

The feed of a sharded database recorded no leaf at all, because its requests to the shards lacked the caller's `User-Agent`. They now carry it.

**Tests.** `TestCouchDBReplicatorCanFetchASoleLeafAfterAConcurrentMove`, `TestCouchDBReplicatorCanFetchAListedLeafFromEveryShard`. Both scripts pass with CouchDB 3.3.1.
