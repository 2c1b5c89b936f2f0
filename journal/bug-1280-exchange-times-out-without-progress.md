# Bug 1280: a restored hub with many credentials may never get its revocations back, and never serve

**Found** by a developer model, in the [audit of caps](audit-of-caps.md).

**How it showed.** Every credential has been replaced once, the last 1,000 after the backup. The only hub is restored, and answers 503 until its depot has returned those revocations. One run each, at a round trip of 300 ms:

| Credentials and link | Before | After |
|---|---|---|
| 40,000 at 1 Mbit/s | Serves after 162 s and 5.2 MB | 61 s and 1.8 MB |
| 13,000 at 64 kbit/s, reset every 5 to 20 s | Still 503 after 482 s and 3.4 MB | 199 s and 1.4 MB |

**Cause.** The lost statements touch every bucket, so the depot offers the hashes of all its statements before it sends one. `exchangeTimeout` ended the whole
exchange after 30 s. Offers change nothing on the hub, so an attempt that ended among them was wasted. Hashes in place of whole statements had only raised the size at which this begins.

**Fix.** The timeout applies to each request. Once the hub has answered, a request without a response is repeated once, so a broken connection does not restart the offers either.

**Not chosen.** Remembering the answers between attempts: a hub can return to the same digest by a second restore, and the depot would then withhold what it has lost.

**Left.** Two failures in a row still restart the offers. A depot runs two exchanges with a recovering hub at once, which can double the bytes.

**Test.** `TestExchangeOutlastsItsRequestTimeoutAndItsConnections`.

**A tester model** restored the hub a second time in the middle of an exchange, with one depot and with two. The repeated request continued that exchange with the new process. No revoked token was accepted. From reading: the continued exchange counts as that depot's report, but each depot runs a whole one again before its upload.
