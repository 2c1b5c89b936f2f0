# Bug 850: a sync over a fast link waited for another session's slow download

**Found by** a tester model that examined CI's timeouts (`sync_waits_for_download_of_continuous_session.py`).

**Symptom.** `_sync` over an unlimited link took 146 s, because the continuous session was fetching 3 MB at 20 KB/s.

**Cause.** A partial file has one writer, and every other fetch polled for it without a limit.

**Fix.** A waiter is woken when the holder ends. After 2 s it interrupts the holder and continues its file, and the holder cancels its `Fetch` with a new flag.
The interrupted fetch takes the download back only if its session was twice as fast. Its delay doubles each time, because with a fixed one two links
whose latency exceeds it could interrupt each other forever. The script now takes 2.1 s.

**Rejected.** Letting both sessions append to the file needs no protocol change, but two sessions on one link would each transfer the whole attachment.
Always preferring the one-shot session is wrong when its link is the slower one.

**A race in the fix.** A waiter that woke during the holder's merge found neither the lease nor the reference, and sent the attachment again, in 1 of 10 runs.
`ResumeDownload` now takes the document's lock for a restricted credential.

**Cost.** A takeover wastes the chunks in flight. A session with a peer of 0.5.0 or earlier cannot cancel, so its downloads are not taken over.

**Test.** `TestFasterSessionCompletesASharedDownload`.
