# Bug 1070: a one-shot sync abandoned a download that it had begun

**Found by** a model that repeated tests on a saturated machine.

**How it showed.** `TestSmallStormsVerify/kill-hub` failed in 2 of 49 runs, and probably in a third whose output was not kept.
A roaming tablet's sync returned no error, with `caught_up` false and 272 of 273 documents pulled. With another timing the same sync reports `caught_up`.
No edit was lost, and the abandoned change is one that reached the server after its feed had ended.

**Cause.** A client that sends a state which the server has superseded requests the newer one in the same session. The session then waited only for the reply.
If that needed a download, and the client was already in its last scan, it ended at once. That scan offers merged conflicts in a resumed session, so it took a broken connection.

The first guess was a later change that arrives while the session closes. A one-shot server sends none, and 2,000 syncs beside a writer showed nothing.
The counts of the second failure showed a download. The storm was not traced further: this cause was reproduced in a fleet with fake time.

**Fix.** `staleStates.isPending` also covers the downloads.

**Cost.** Such a sync lasts until that download has finished.

**Test.** `TestSyncFinishesTheDownloadThatReplacesAStaleState`. Four of its twelve timings fail without the fix.
