# Bug 1311: caught_up was false after a restored tablet's successful sync

**Found by** a tester model, whose random test compared the status with each sync's result, and then with `1311_status_after_recovering_sync.py`.

**How it showed.** A tablet with a manual link was restored, copied or repaired, and one of its later upstreams was down. Its sync succeeded and had caught up.
The status said `caught_up: false` and `percent: 0`, with that upstream's error, until the next sync.

**Cause.** A recovering node asks every upstream, so a successful sync can end with a failed dial. The status described that last attempt.

**Fix.** When a manual link's sync succeeds after such a failure, the status takes the sync's result. A continuous link already did.

**Cost.** `last_error` no longer names the unreachable upstream. The log does, as after any other failover.

**Test.** `TestRestoredTabletIsCaughtUpBesideAnUnreachableUpstream`.
