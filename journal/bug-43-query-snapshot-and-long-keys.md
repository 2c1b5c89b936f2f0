# Bug 43: one query missed a document or never ended, and long sort keys were out of order

**Found by** the tester models of the limits and of other systems' bug reports.

**Cause.** Each 2 MiB of a result took a new snapshot. A hash ordered keys that agreed in their first 2 KiB.

**Fix.** A cursor keeps one snapshot. Stored keys stay short, and the cursor orders the entries that share 2 KiB by their documents' keys.

**Tests.** `TestQueryPagesComeFromOneSnapshot`, and `TestQueriesMatchListing` with longer strings.

**Cost.** A running query keeps compaction from freeing overwritten keys; a `_find` response ends after 30 minutes. Every document of a tie is read. A bookmark holds the whole key.

**Left.** A key is cut at 1 MiB, so that its bookmark fits into a request.
