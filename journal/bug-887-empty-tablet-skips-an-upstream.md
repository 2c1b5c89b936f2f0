# Bug 887: a tablet on an empty disk asks only its first upstream

**Open.** It is the remainder of [bug 879](bug-879-restored-node-skips-an-upstream.md), found while fixing that. While the hubs are partitioned, such a tablet can deny a write that it had uploaded to another one.

**Cause.** A replaced disk looks like a new tablet.

**Rejected on paper.** A session with each upstream would slow the first catch-up of every tablet, by a dial timeout if one is silent. A server could tell a tablet that it knows its name with another disk. That was not built.

**Attempt that failed.** Counting an empty tablet in `hasUntriedServer` passes the test, and failed ten others of `internal/node`. A first sync beside a silent hub took 4.5 s instead of under 1 s,
one whose other upstream broke ended with an error, and a tablet behind a depot made 4 dials instead of 1. That would hit every new tablet, for a case that needs a lost disk and a partition.

**Test.** `TestEmptyTabletAsksEveryUpstreamForItsWrites` is expected to fail.
