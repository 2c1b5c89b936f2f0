# Bug 784: CouchDB cannot be replicated if its proxy serves a web page at `/`

**Found by** a tester model, with `web_page_at_root_fails_replication.py`.

**How it shows.** The call ends with 502 and a JSON syntax error.

**Cause.** `probeServer` tolerates an error status for `GET /`, but not a 200 that is not JSON.

**Fix.** `probeOptionalPath` takes any response that is not the expected JSON for an absent path, also a 5xx that lasts for five attempts. It serves `/` and `/_session`.
The database is now probed first, so that a Coppice server which is starting is not taken for CouchDB.

**Tests.** `TestReplicationToleratesAWebPageAtTheRootPath`, `TestReplicationRepeatsAProbeAfterATemporaryError`.
