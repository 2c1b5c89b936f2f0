# Bug 887: a tablet on an empty disk asks only its first upstream

**Fixed in part.** It is the remainder of [bug 879](bug-879-restored-node-skips-an-upstream.md), found while fixing that. While the hubs are partitioned, such a tablet can deny a write that it had uploaded to another one.

**Cause.** A replaced disk looks like a new tablet.

**Rejected on paper.** A session with each upstream would slow the first catch-up of every tablet, by a dial timeout if one is silent.

**Attempt that failed.** Counting an empty tablet in `hasUntriedServer` passes the test, and failed ten others of `internal/node`. A first sync beside a silent hub took 4.5 s instead of under 1 s,
one whose other upstream broke ended with an error, and a tablet behind a depot made 4 dials instead of 1. That would hit every new tablet, for a case that needs a lost disk and a partition.

**Fix.** A server keeps the first replica id of each tablet in its device record, and sets `HasSeenOtherDisk` in its `Hello` for any other. An empty tablet that hears this asks every upstream.
The record is that of the credential, because a node's default name changes with its disk. The server that answers first is usually the one that the tablet has always used.

**Cost.** A new tablet pays nothing, unless it shares its credential with an earlier one. Then, like a replaced one, it waits for the timeout of a silent upstream once, and each server's `Hello` to it has 4 more bytes.

**Left.** The server that answers has had no session of the earlier disk since its upgrade to 0.6.0. Its inputs then equal those of a new tablet. The relayed device reports do not help a hub that was cut off for that disk's whole life, and have no replica id.

**Tests.** `TestEmptyTabletThatAServerKnowsAsksEveryUpstreamForItsWrites`. `TestEmptyTabletAsksEveryUpstreamForItsWrites` is expected to fail.

**A tester model** replaced the disks of continuous and manual tablets. Each got its write from the second hub, also if that answered after 2 s. A silent one ended the wait after 12 s, or 3 s with a manual link. Tablets of 0.4.0 and 0.5.0 still sync after a replacement.
