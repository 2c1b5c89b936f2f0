# Bug 807: a replacement without a grant in the database stranded a device's edits

**Found by** a tester model, with `access/replacement_without_database_strands_edits.py`.

**How it showed.** A tablet's new credential granted only another database. Every sync of the first one got 403, and its offline edit stayed on the tablet.

**Cause.** The route's permission was checked against the present grants, before the former ones were added.

**Fix.** A caller without a grant passes on the routes of an upload, while a former grant in that database is in effect on the server. Its access is empty, so it reads no document. After its complete upload it gets 403 again.

**Cost.** Until then it also sees the counts of `GET /{db}`, which stock replicators request first.

**Test.** `TestOfflineEditsUploadAfterTheGrantInTheirDatabaseHasEnded`.
