# Bug 779: one forbidden attachment stops a pull from CouchDB

**Found by** a tester model, with `forbidden_attachment_stops_pull.py`.

**How it shows.** A proxy answers 403 for one attachment. Each call ends with 403, and 499 of 6,001 documents arrive.

**Cause.** `downloadAttachment` makes only 404 and 500 the failure of one revision.

**Open; no code was tried.**

**Test.** `TestPullContinuesAfterAForbiddenAttachment` is expected to fail.
