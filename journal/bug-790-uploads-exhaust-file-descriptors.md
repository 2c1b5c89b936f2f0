# Bug 790: photo uploads exhaust a hub's file descriptors

**Found by** a tester model, with `photo_uploads_exhaust_file_descriptors.py`.

**How it shows.** 40 uploading tablets exhaust a limit of 512. Orders are listed as refused with "too many open files", and arrive later.

**Cause.** `buildFetch` opens the partial file of every outstanding fetch, but the connection limit counts one descriptor for a connection.

**Fix.** An `Upload` reserves the name of its partial file, but opens the file only during a call. Closing only the queued fetches would have left one descriptor for each of the size classes.
The script's hub now reaches 62 of 512 descriptors instead of 511, and refuses nothing.

**Cost.** One `open` and `close` for each chunk. `Commit` reads the content back and checks its digest, so a write error between two descriptors cannot publish wrong bytes.

**Left.** A server that sends attachments holds one descriptor for each size class in use, and one that stores them in a bucket holds one for each object that it is uploading.

**Test.** `TestUploadOfManyAttachmentsKeepsFewFilesOpen` now allows one open file.
