# Bug 1241: the upload of a retained attachment never resumed, and a refused one was sent in every sync

**Found by** a developer model, from a tester model's lead. The fix of [bug 856](bug-856-stopped-server-keeps-retained-photos.md) had listed the first half as a cost.

**How it showed.** The sync of a stopped server failed for as long as no connection carried a whole file. A depot without a write grant sent the file before it read the refusal, and could get a broken connection instead.

**Cause.** `PUT /{db}/_retained` took only whole files, and was the first request that could be refused for one document.

**Fix.** With `length` and `offset`, it continues a partial file, under a lease as in a sync. An empty part asks where to continue, or gets the refusal. The sender repeats both requests for as long as the offset advances.

**Cost.** One more round trip for each file that the server lacks. The proof for a former channel is now written to disk, and freed like any unreferenced file.

**Tests.** `TestUploadOfARetainedAttachmentSendsEachByteAtMostOnce` and `TestRetentionUploadContinuesAfterARestart`.
