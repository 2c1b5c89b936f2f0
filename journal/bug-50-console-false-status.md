# Bug 50: the console showed a refusal as success, "no conflicts", or wrong health

**Found by** the tester model of the console, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A 409 closed the editor, or read "may or may not have been written" | The lookup after an error compared only the kept leaf's text | It requires all that the atomic write leaves: the tombstones, the attachments, and no delete conflict |
| "No conflicts" on an emptied second page | The cursor was past the last row | Every list returns to its first page |
| Last contact and lag reverted by up to an hour after a crash | A connected device's record was rewritten hourly | One heartbeat for each database, every 10 s, dates all devices that are stored as connected |
| "healthy" with a refused edit on a manual link | Such a link is no task between syncs | The overview reads its status |
| A failed logout was not named | It showed only the network error | It says that the logout failed |
| 12 of 15 photos, and no Delete again with two live leaves | Fixed limits | Removed |

**Tests.** `TestConsoleResolution`, `TestTimesOfAConnectedDeviceSurviveACrash`, `TestOverviewReportsTheRefusedEditOfAManualLink`.

**Cost.** A server with connected devices makes one small durable write every 10 s, and rewrites a device's record when it catches up or falls behind.
