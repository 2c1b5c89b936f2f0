# Bug 25: a process that returns to a memory snapshot issues dots twice

**Found.** Stated as a limit. Two stores with one disk image and the same random ids reproduce it: after more edits than `revs_limit` in the second, a
merge deletes the confirmed edit of the first.

**Cause.** The writer id and the epoch are drawn at each open, and are then only in memory.

**Fix.** In part. The one sign of the return is that the wall clock is set forward while the monotonic clock is not. A hub or depot tests for a step
of over 5 s every second and before each commit. It then reseeds its ids and reopens its store, so its peers see an old disk.

**Second fix.** A tablet under `coppice serve` on Linux does the same against `CLOCK_BOOTTIME`, which counts a suspension (`TestTabletStartsAnEpochWhenItsClockIsSetButNotAfterASuspension`). No real clock was set.

**Attempts.** Until the clock is set, both runs have the same memory and disk. Two fixes were written and run.

- A merge kept each covered leaf that is neither on a path nor in the node's fingerprints. The open test then passed, but 9 of 60 simulation seeds failed with a wrongly kept leaf,
  without any snapshot: a node has no fingerprint of what only the sender has pruned.
- Each transaction drew a new writer id. The open test still failed, since the snapshot holds the generator too, unless the kernel reseeds it. A delta grew from under 100 bytes to 111 after a few
  edits, the version vector gained an entry with every edit, and `TestResolutionThatAStockPeerRepeatsIsNoDeleteConflict` got a false delete conflict.

**Tests.** `TestRevertedProcessWhoseClockIsSetLosesNoEdit`. `TestRevertedProcessWhoseClockIsNotSetLosesNoEdit` is expected to fail. No virtual machine
was used.

**Cost.** A node also reopens after any other such step, and a server after a suspension, and a write at that instant gets 503.

**Left.** Edits between the return and the setting of the clock, and tablets that use the Go or mobile API or another system.

**In 0.5.0,** [ids outrank counters](ids-outrank-counters.md), which closes what was left.
