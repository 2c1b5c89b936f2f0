# Bug 184: a sync reports `caught_up` without content that has returned

**Found by** the tester model of the fix of bug 146. After a missing photo returned to the depot, `_sync` on a continuous tablet succeeded without it, although it was pinned.

**Cause.** `downloadMissing` calls `RecoverMissingContent` only on manual links. Others wait for a backoff of up to 60 s.

**Fix.** Every sync requests missing content, and fails unless the server has answered that it still lacks it. A server with a missing marker gives that answer at once.
A server already listed the document again when its content arrived. Its clients now take that as the signal to download, and are not `caught_up` meanwhile. Its upstream takes it as the signal to ask again.

**Test.** `TestSyncIsIncompleteWithoutReturnedContent`, and `TestReturnedContentSpreadsAtOnce`, which allows 3 s where two backoffs took up to 120 s.

**What failed.** At first a depot asked the hubs before it answered, and a tablet then asked them too. The tester model of this fix measured a minute for each missing attachment while the site's uplink was down.
A marker now answers without any request, and the first such answer ends the round: `TestSyncAsksOnlyItsServerForMissingContent`.

**Cost.** One request for each missing attachment in each sync, and after each change of its document. While transfers are paused, a link that needs missing content is not caught up.
