# Bug 856: the last sync of a stopped server left its retained photos behind

**Found by** a tester model that examined the operator's tools (`rollback_loses_retained_photo.py`).

**Symptom.** An order gained and lost a photo while its server was cut off. `coppice sync` exited with 0, the directory was replaced, and an on-demand tablet's offline edit arrived without the photo.

**Cause.** Other nodes get a retained file only by asking for it, and nothing can ask a stopped node.

**Fix.** The sync of a stopped server asks its upstream or peer for each retained file, and uploads those that it lacks with `PUT /{db}/_retained`.
A depot may do so for a document that it reads or has read. It may not store former channels, because those grant access.

**Rejected.** Doing the same in every sync of a running server. A depot retains the attachments of all documents that it has dropped, so each sync would cost thousands of requests.

**Cost.** One request for each retained file, in that sync.

**Test.** `TestSyncOfAStoppedServerUploadsItsRetainedAttachments`.
