# Bug 1520: a retention with a very long id kept a replaced hub from becoming ready

**Found by** a tester model with `user_retention_with_invalid_id.py`, in the fix of bug 1359, which opened `PUT /{db}/_retained` to users. No release has that fix.

**How it showed.** A user with one write grant stored retentions under document ids of 30,000 to 120,000 bytes, and got 201.
A hub that then started on an empty disk got 431 for its request of such a file, and still answered 503 after 45 s. `export --history` failed with 431.

**Cause.** A retention's key had no limit but that of the request. A peer repeats the id in a URL, where escaping makes it longer.

**Fix.** `Retention.decodeKey`, which every upload and match passes, applies the limits of an id and a channel. A longer key gets 400.

**Left.** A sender may still store a retention for an id that has no document. Peers copy it since [bug 1661](bug-1661-retention-of-an-absent-document.md).

**Test.** `TestRetentionKeyObeysTheLimitsOfIDsAndChannels`.

A tester model stored ids of 2,048 bytes that need escaping. An empty hub recovered, and the export succeeded. An id of 2,049 bytes got 400.
