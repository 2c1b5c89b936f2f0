# Bug 783: one 429 fails a one-shot replication with CouchDB

**Found by** a tester model, with `throttled_probe_fails_replication.py`.

**How it shows.** A 429 for the first `GET /{db}` ends the call with 502.

**Cause.** `callServer`, which probes the endpoint, is a second HTTP client beside `couchclient`, and lacks `retryThrottled`.

**Fix.** `callServer` uses `couchclient.RetryThrottled`. A 503 or a reset of the probe also ended the call, so a one-shot replication now resolves its endpoints under `RetryTransient`, with the five attempts that its sessions have.

**Cost.** A one-shot call reports an unreachable server after 1.5 to 3 s, and no longer at once. A silent one takes five timeouts of 30 s.

**Tests.** `TestReplicationRepeatsAThrottledProbe`, `TestReplicationRepeatsAProbeAfterATemporaryError`.
