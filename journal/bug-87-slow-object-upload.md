# Bug 87: a slow upload to the bucket always timed out

**Found by** the tester model of photos.

**Symptom.** Through a tunnel at 150 KB/s, each migration of a 3 MB photo failed with "no progress for 10s".

**Cause.** The watchdog counted reads of the source, and socket buffers took the whole photo at once.

**Fix.** While buffered bytes may still be draining at 8 KiB/s, an answer to a probe counts as progress. A silent server is still down after 10 s.
A smaller send buffer would not cover the buffers of the tunnel.

**Test.** `TestBufferedUploadWaitsWhileTheServerAnswers`.

**Cost.** One small request every 2.5 s of an upload. A server that answers reads and hangs on writes holds an upload of 3 MB for six minutes.
