# Bug 1172: a tablet's disk use grew with every edit

**Found by** `make test-disk-use` in CI. The directory grew from 37 to 299 MB in the last fifth of the run. With diagnostics added, 2 of 10 runs on a loaded machine repeated it.

**Cause.** Level 0 held 70 tables and 53 MB for 2 MB of live data, and no compaction was due.
Records are keyed by sequence, so a flush overlaps only the one before it. Pebble compacts level 0 by its depth, or from 500 tables on.
The small tables of pointers do overlap, and their compaction usually takes the records along. It probably no longer does once the last level has a table boundary between the two.

**Fix.** A small store compacts from 20 tables on, which is about what it writes between two ordinary compactions. A large store already compacts at a depth of two.

**Wrong guess.** [Bug 181](bug-181-stalled-deletion.md) had the same figures, and was attributed to a stalled deletion. That fault is real, but was probably not the cause.

**Cost.** A large first sync can start a compaction one or two flushes earlier. That was not timed.

**Test.** `TestSmallStoreCompactsSupersededRecordsThatBarelyOverlap`.
