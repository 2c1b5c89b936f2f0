# Bug 1153: with three hubs, one could forget that it was rejected

**Found by** `TestTwoHubsDoNotIgnoreAThirdThatHasRevokedTheirKey`, which failed about once in 300 runs on a loaded machine.

**How it showed.** The third hub refused the revoked key, but kept accepting other credentials, although it could receive no further revocation.

**Cause.** A trace of its readiness events showed this order. The first hub rejects it. The second, which does not know yet, delivers and so ends the block.
Both then block themselves, and answer 503 instead of 401. The rejection was remembered for one round only, so nothing renewed the block.

**Fix.** A round in which the server cannot authenticate anyone keeps the rejection of the round before.

**Wrong guess.** That the test was too exact, because 401 and 503 both refuse the key.

**Test.** The last scenario of `internal/node/readiness/testdata/credentials.txt`.

**Left.** After the fix the test failed twice in 500 runs beside a CI run. Once an issue conflicted with a record that a resumed link had written; the test now issues all tokens first.
Once the second hub answered 401 instead of 503, which was [bug 1171](bug-1171-revoked-hub-beside-blocked-peers.md).
