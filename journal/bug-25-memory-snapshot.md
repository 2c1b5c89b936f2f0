# Bug 25: a process that returns to a memory snapshot issues dots twice

**Found.** Stated as a limit. Two stores with one disk image and the same random ids reproduce it: after more edits than `revs_limit` in the second, a
merge deletes the confirmed edit of the first.

**Cause.** The writer id and the epoch are drawn at each open, and are then only in memory.

**Fix.** In part. The one sign of the return is that the wall clock is set forward while the monotonic clock is not. A hub or depot tests for a step
of over 5 s every second and before each commit. It then reseeds its ids and reopens its store, so its peers see an old disk.

**Attempts.** Until the clock is set, both runs have the same memory and disk, so only fresh entropy in every edit could tell them apart. A writer id
for each edit would grow the version vector without a bound, and was rejected.

A node could also keep a leaf with its own dot that is neither on its paths nor in its fingerprints. That was rejected on paper: the hub usually merges first, and an evicted
fingerprint would cause a false conflict without any fault.

**Tests.** `TestRevertedProcessWhoseClockIsSetLosesNoEdit`. `TestRevertedProcessWhoseClockIsNotSetLosesNoEdit` is expected to fail. No virtual machine
was used.

**Cost.** A server also reopens after a suspension or any other such step, and a write at that instant gets 503.

**Left.** Edits between the return and the setting of the clock, and tablets, where each suspension would look the same.
