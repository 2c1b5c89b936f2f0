# Bug 1170: a sync waited for a slow hub although its depot had returned

**Found by** a developer model, with `ci/sync_waits_for_download_of_continuous_session.py`, which had passed before the fix of [bug 1152](bug-1152-sync-beside-another-server.md).

**How it showed.** A tablet had failed over to a hub on a link of 20 KB/s. Its depot returned, and a sync still took the hub, where it waited for a download of 3 MB.

**Cause.** That fix made every sync start with the server of the continuous session. Its reason holds only for hubs: one that lags puts edits in the quarantine, whereas a depot forwards them.

**Fix.** The depots that precede that server in the list stay ahead of it.

**Left.** A link knows a depot by its `Hello`. If the depot has been down ever since the link started, syncs use the hub until the continuous session fails back.

**Test.** `TestSyncPrefersItsDepotToTheHubOfTheContinuousSession`.

A tester model repeated it on separate processes. The sync used the returned depot, and took a hub within 0.5 s when that depot was paused.
