# Bug 783: one 429 fails a one-shot replication with CouchDB

**Found by** a tester model, with `throttled_probe_fails_replication.py`.

**How it shows.** A 429 for the first `GET /{db}` ends the call with 502.

**Cause.** `callServer`, which probes the endpoint, is a second HTTP client beside `couchclient`, and lacks `retryThrottled`.

**Open; no code was tried.**

**Test.** `TestReplicationRepeatsAThrottledProbe` is expected to fail.
