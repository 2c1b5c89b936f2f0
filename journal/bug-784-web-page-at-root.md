# Bug 784: CouchDB cannot be replicated if its proxy serves a web page at `/`

**Found by** a tester model, with `web_page_at_root_fails_replication.py`.

**How it shows.** The call ends with 502 and a JSON syntax error.

**Cause.** `probeServer` tolerates an error status for `GET /`, but not a 200 that is not JSON.

**Open; no code was tried.**

**Test.** `TestReplicationToleratesAWebPageAtTheRootPath` is expected to fail.
