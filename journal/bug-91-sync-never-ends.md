# Bug 91: on breaking links, a push did not return and a restored depot stayed at 503

**Found by** the tester model of the documented limits.

**Symptom.** A one-shot sync to a 0.2.0 hub never returned while photos kept arriving. A restored depot stayed unready while a large credential kept changing.

**Cause.** That hub reports no delivered position. In `_auth`, every session awaited the latest change of every document.

**Fix.** The client infers the position from the ids that leave the hub's list of transfers, and the first such position ends the push. Waiting for three, as with other servers, failed in 6 of 7 runs of the script. In `_auth`, only documents that may withdraw access need their latest change.

**Test.** `TestPushToAnOlderHubReturnsWhilePhotosKeepArriving` and `TestRestoredDepotBecomesReadyWhileALargeCredentialKeepsChanging`.

**Cost.** None was measured.

**A truncated list** proves nothing of the ids after its end, so the push still lasted until the photos stopped. Once such a hub's checkpoint has passed the feed as it was at the call,
later sessions of that sync offer nothing more, and its list shrinks. Test: `TestPushToAnOlderHubReturnsBehindATruncatedList`. The later edits wait for the next sync.
