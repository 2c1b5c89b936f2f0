# Bug 1173: empty hubs waited for ever for a peer that had stopped

**Found by** `TestHubsThatAStoppedHubHasRevokedServeWithNewTokens`, which failed in CI, and in 1 of 400 traced runs.

**Cause.** Three hubs started together with an empty database. One delivered while it was still checking, and then learned that it was revoked.
The other two kept each other waiting for its sources, and answered 503. A restart would have ended that, because a peer that has never answered is excused.

**Fix.** A hub that has no sign of lost or missing documents stops waiting for such a peer after the minute that it gives any other. A recovering or copied hub still waits.

**Test.** The last scenario of `internal/node/readiness/testdata/hubs.txt`.

**A tester model** emptied three of four hubs while the fourth was down, and then stopped one of the three. The other two answered only 503 for 75 s, and the order was served once all ran.
