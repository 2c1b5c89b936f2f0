# Bug 42: selectors gave wrong rows

**Found by** the tester models of the app interfaces, of the clients and of other systems' bug reports, beside CouchDB 3.3.1.

| Symptom | Cause | Fix |
|---|---|---|
| An element's numeric `_id` equalled every other | Every id that was no string had one key | Such ids have keys, in CouchDB's order of types |
| `$not` in an element omitted documents | It was pushed down to the operators | It inverts its condition there |
| A partial index on `_conflicts` was empty | Entries are computed without that member | Such a query reads the documents |
| A `_changes` selector on `_conflicts` matched nothing | The leaf was rendered without it | It is rendered for the selector |
| A prefix range omitted recent characters | The tables are of Unicode 6.2 | Each follows the closest older character of its category |
| Two nodes disagreed on `$eq` of an object | One revision can have two member orders | Keys sort the members, unlike CouchDB |
| A query of only `"$or":[]` returned everything | CouchDB matches everything, but plans no rows | No rows |

**Measured** against CouchDB 3.3.1. Of 2,500 random selectors without an empty list or `$nor` in an element, one differs: `$all` with a repeated value. Of 10,785 characters, all agree on the ranges up to U+FFF0 and U+FFFF; 62, 13 and 29 differ for those up to `0`, `a` and `z`. docs/queries.md lists the differences that are kept.

**Tests.** `TestMatches`, `TestEqualityOfNestedValues`, `TestIsEmptyList`, `TestPartialIndexFiltersByConflicts`.

**Cost.** The collation changes, so every index is rebuilt once after the upgrade, and earlier bookmarks are refused. Default index names stay. The first string beyond U+0378 builds a table.
