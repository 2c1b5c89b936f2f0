# Bug 776: a concurrent reassignment ends CouchDB's pull

**Found by** a tester model, with `concurrent_move_ends_couchdb_pull.py` and `listed_sole_leaf_ends_couchdb_pull.py`.

**How it shows.** A crew's edit is listed, and another hub's reassignment arrives before the fetch. CouchDB's `_replicate` ends with 500 `missing_doc`.

**Cause.** `recordListedLeaves` omits a sole leaf, on the assumption that a reassignment supersedes it. A concurrent one is its sibling.

**Open; no code was tried.**

**Test.** `TestCouchDBReplicatorCanFetchASoleLeafAfterAConcurrentMove` is expected to fail.
