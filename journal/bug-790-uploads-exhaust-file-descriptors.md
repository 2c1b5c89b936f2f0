# Bug 790: photo uploads exhaust a hub's file descriptors

**Found by** a tester model, with `photo_uploads_exhaust_file_descriptors.py`.

**How it shows.** 40 uploading tablets exhaust a limit of 512. Orders are listed as refused with "too many open files", and arrive later.

**Cause.** `buildFetch` opens the partial file of every outstanding fetch, but the connection limit counts one descriptor for a connection.

**Open; no code was tried.**

**Test.** `TestUploadOfManyAttachmentsKeepsFewFilesOpen` is expected to fail.
