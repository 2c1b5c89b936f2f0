# Import never guesses

**Edited backups (bug 16).** The output of `couchbackup` and `pouchdb-dump` counted as unedited unless a search found the original content
behind a hash. The search missed most new values. Every unverified line now needs `--edited` or `--unedited`, and the search and
PouchDB's hash are deleted. A program that imports such a backup with an unverifiable line must add the flag; so must
`correctness/import_resumed_couchbackup.py`, whose expected result this changes.

**Wrapped records.** `{"name":…,"docs":[…]}` has the same shape as a document with line items, so no rule is exact.

| Option | Result |
|---|---|
| Refuse every object without `_id` that has a list of objects | Refuses ordinary JSON Lines with checklists |
| Unwrap RxDB, OData and CommCare | Has to guess the primary key, or generates ids that a repeated import duplicates |
| Refuse such an object if it is the whole input and has no `_id`, `id` or `channels` | Chosen: it covers unknown tools too |

Concatenated pages are not the whole input, so the three known page formats are also refused by their member names.
