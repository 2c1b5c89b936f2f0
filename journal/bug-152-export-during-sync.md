# Bug 152: the export of a refused document failed during a sync

**Found by** simulation seed 956.

**How it showed.** On an on-demand tablet, `ExportRefused` returned "blob not found". Nothing was lost.

**Cause.** The export asked the current state for each attachment of the state that it had read. If a merge had removed one that was not downloaded, it counted as local.

**Fix.** It uses `FetchViewedAttachment`, like a [read](bug-37-read-during-download.md).

**Test.** `TestExportWritesStubsForAttachmentsThatAConcurrentWriteRemoves`. **Cost.** None.
