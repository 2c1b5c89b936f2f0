# Bug 16: `import` lost edits, changed winners and revived deletions

**Found by** earlier tester models, and stated as limits in the manual.

**Cause.** An edited line of another tool's export kept its revision id, which replication then superseded. `--edited` converted each line alone.

**Fix.** Before it writes, `import` classifies the doubtful documents against the database. It refuses unverified revisions unless the user passes `--edited` or `--unedited`, and an edited line that another supersedes. A winner that a new revision would outrank gets a higher one. A stream is copied to a temporary file for that, unless `--unedited` is passed.

**Tests.** `TestEditedExportWithoutChecksumIsRefusedOrKept`, `TestEditedImportKeepsEveryWinner`, `TestEditedImportRefusesToReviveADeletedDocument`.

**Cost.** One or two more passes over the input, and temporary space for a stream. A script that imports a listing with `_rev` into a new database needs `--unedited`.

**Backups of other tools.** The manual of 0.3.0 imports the output of `couchbackup` and `pouchdb-dump` without a flag, so an unedited one must not be refused.
`import` now also computes CouchDB's and PouchDB's revision hashes. So `--edited` gives no new revision to a line that verifies, and a backup that verifies gets no warning.
For the other lines it searches for the original content: without an added member, with the other deleted flag, or with a value that the member has in another line.
If one hashes to the `_rev`, the edit is proven, and the whole file needs a flag. Tests: `TestBackupWithAProvenEditIsRefused`, `TestEditDetectorReportsOnlyProvenEdits`,
and `TestImportVerifiesTheRevisionsOfCouchDB` against CouchDB itself. Cost: up to five MD5 hashes for each stock revision, and a search through at most 32 MiB of candidates, from the first 8 MiB of unverified lines.

PouchDB's hash only serves that search. On Node.js it covers the low byte of each character, and a version that took it as proof lost an edit from U+6797 to U+5B97
despite `--edited` (`TestPouchDBHashProvesNoContent`). The search also refuses an unedited backup if an earlier migration changed a body under its `_rev`; that one needs `--unedited`.

| Rejected on paper | Why |
|---|---|
| Refuse at any mismatch, or at one beside lines that verify | Unedited backups have such lines: random ids, ids from `new_edits=false` as in `TestImportOfCouchbackupPreservesLeaves`, gzip-encoded attachments, and `2.0`, which a JavaScript tool writes as `2` |
| Keep both contents when they meet | A merge already does that while the revision is a leaf. The loss needs an origin that has extended it, and so has no content to compare |

**Open.** An edit whose original the search does not find, such as new free text or a removed member, still counts as unedited, with a warning:
`TestEditedBackupOfAnotherToolIsRefusedOrKept` is expected to fail. No complete fix exists. Writing the edited line to an empty CouchDB with `new_edits=false`
yields a database whose unedited backup is the same file, so a rule either refuses that backup or loses the edit.
