# Bug 122: going offline hung on a stalled disk

**Found by** the tester model of the fixes of sync. The fix of bug 74 made `SetOnline(false)` wait for sessions, and one that stored a photo waited for its `fsync` without a timeout.

**Fix, test and cost** are those of [bug 124](bug-124-stalled-attachment-write.md): the wait now ends after about 20 s.
