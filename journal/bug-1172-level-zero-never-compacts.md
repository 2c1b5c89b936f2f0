# Bug 1172: a tablet's disk use grew with every edit

**Found by** `make test-disk-use` in CI. The directory grew from 37 to 299 MB in the last fifth of the run. With diagnostics added, 2 of 10 runs on a loaded machine repeated it.

**Cause.** Level 0 held 70 tables and 53 MB for 2 MB of live data, and no compaction was due.
Records are keyed by sequence, so a flush overlaps only the one before it. Pebble compacts level 0 by its depth, or from 500 tables on.
The small tables of pointers do overlap, and their compaction usually takes the records along. It probably no longer does once the last level has a table boundary between the two.

**Fix.** A small store compacts from 20 tables on, which is about what it writes between two ordinary compactions. A large store already compacts at a depth of two.

**Wrong guess.** [Bug 181](bug-181-stalled-deletion.md) had the same figures, and was attributed to a stalled deletion. That fault is real, but was probably not the cause.

**Cost.** A tester model timed first syncs of 60,000 orders of 2 KB, four times alternately, on a loaded machine. The tablet wrote 451-463 MiB instead of 328, and used 5.4-6.1 s of CPU instead of 4.5-5.3.
They took 5.3-5.7 s, and 4.7-6.6 s before. In one run each of continuous edits with 30 MiB free, no write was refused, and 149 of 592 were before.

**Test.** `TestSmallStoreCompactsSupersededRecordsThatBarelyOverlap`.
