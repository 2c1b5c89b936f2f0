# Bug 178: a closed store left a file open

**Found by** the simulation: seed 28000077 with `-small-disks` ended with two goroutines still running.

**Cause.** Since the fix of bug 124, a write stops waiting for a stalled fsync, and its file is closed in the background. `Close` did not wait for that.

**Fix.** It does, before it releases the directory's lock.

**Test.** `TestCloseWaitsForAnAbandonedFsync`.

**Cost.** On a stalled disk, `Close` waits for an attachment's fsync.

Simulation seeds 112002277 and 112019523 failed for the same reason at 13dda3d: the goroutine of the stalled fsync outlived the run.
