# Bug 16: `import` lost edits, changed winners and revived deletions

**Found by** earlier testers, and stated as limits in the manual.

**Cause.** An edited line of another tool's export kept its revision id, which replication then superseded. `--edited` converted each line alone.

**Fix.** Before it writes, `import` classifies the doubtful documents against the database. It refuses unverified revisions unless the user passes `--edited` or `--unedited`, and an edited line that another supersedes. A winner that a new revision would outrank gets a higher one. A stream is copied to a temporary file for that, unless `--unedited` is passed.

**Tests.** `TestEditedExportWithoutChecksumIsRefusedOrKept`, `TestEditedImportKeepsEveryWinner`, `TestEditedImportRefusesToReviveADeletedDocument`.

**Cost.** One or two more passes over the input, and temporary space for a stream. A script that imports a listing with `_rev` into a new database needs `--unedited`.

**Open.** The output of `couchbackup` and `pouchdb-dump` still counts as unedited, with a warning: `TestEditedBackupOfAnotherToolIsRefusedOrKept`. An edit of it looks like any revision of a stock peer, so refusing it means refusing every such backup, whose import without a flag the manual of 0.3.0 shows and an earlier regression script requires. Removing `Summary.IsBackup` makes that choice.

A fix without a flag was sought again, on paper. Computing CouchDB's and PouchDB's hashes verifies many ids, but not random ones, nor those that cover a gzip-encoded attachment.
A file in which every line was edited then still equals an unedited backup with such ids. Storing each as a child gives every unedited one a false conflict.
So the choice is between the refusal and the loss, and the programs of 0.3.0 were kept working.
