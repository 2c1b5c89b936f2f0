# Bug 272: a move by `export --history` lost the photo of an offline edit

**Found by** the tester model of the operator's tools. An on-demand tablet edited an order offline, the hub removed its photo, and the database was exported and imported. The edit arrived without the photo.

**Cause.** The export had only the attachments of leaves, and not those that the hub retained.

**Fix.** It ends with the retentions that hubs copy from each other, and `import` stores them with their original times.
Putting them into a document's line was rejected on paper: that line could then exceed the size that `import` reads.

**Test.** `TestHistoryExportAndImportKeepRetainedAttachments`.

**Cost.** One endpoint, and a format change for databases with on-demand nodes: such an export has the removed photos that are still retained,
in lines that must be deleted for another tool or an earlier release.

The first version skipped a retained file after any HTTP error, so a bucket outage gave an incomplete export with exit code 0. Only an absent file is skipped now: `TestOutageFailsTheExportOfRetentions`.
