# Bug 940: a feed reader may keep the older state of a lagging depot

**Found** by reading, during the fix of bug 931, and not reproduced. A depot or gateway does not know what it has merged of another server's feed, so its rows cause no rewind.

**Open.** A rewind to 0 would make every reader without affinity repeat whole feeds.
