# Bug 856: the last sync of a stopped server leaves its retained photos behind

**Found** by a tester model (`rollback_loses_retained_photo.py`). `coppice sync` exited with 0, the directory was replaced, and an on-demand tablet's offline edit arrived without its photo.

**Cause.** Other nodes get a retained file only by asking for it, and nothing can ask a stopped node.

**Open. One attempt failed:** 861254bf, in history only. The sync probed for each retained file, and uploaded the missing ones by `PUT /{db}/_retained`. A tester model found:

- The probe was an ordinary attachment request. It started a search, whose result the next sync took for a retention. So one broken upload still lost the photo. The probe must ask whether the file is retained.
- A depot without a write grant could upload, and so trigger bug 799.
- A depot's retention of a pending record's file was refused in every sync.

Uploading in every sync of a running server was rejected: a depot retains the attachments of all documents that it has dropped.
