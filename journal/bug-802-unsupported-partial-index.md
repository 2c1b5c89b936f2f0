# Bug 802: a migrated partial index lost its filter

**Found by** a tester model, with `followup/migrated_partial_index_loses_its_filter.py`.

**How it showed.** CouchDB accepts a `$regex` with a lookahead. After a migration, a query that named that index returned the rows that its filter excludes.

**Cause.** A definition that failed to parse counted as no index, and the planner fell back to a scan.

**Fix.** `index.ParseStored` keeps any invalid definition that has a filter, as an index that matches nothing. `_find`, `_explain` and `_count` refuse a query that names it, also through shards.
`GET _index` lists it, so that it can be replaced or deleted, and the warnings of the database and of a replication name it.

**Cost.** Each node builds that empty index once.

**Test.** `TestQueryThatNamesAnUnsupportedPartialIndexIsRefused`.
