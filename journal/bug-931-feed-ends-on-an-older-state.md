# Bug 931: a reader's last row stayed an older state after a failover and back

**Found** by a tester model (`feed_failover_ends_on_older_state.py`). A reader got a new state from one hub, an older one from its lagging peer, and returned. Neither feed listed the document again.

**Cause.** The token kept the position on the first hub, which assumed that a row, once sent, stays the reader's last for its document.

**Fix.** Before its first row, a hub compares the token's parts of other servers with what it has merged of their feeds. A part that is further gets a *rewind* to there.
Its server repeats from the rewind, and translates nothing until it has. Replicators only add revisions, so their rows cause none.

**Rejected by reasoning.** Lowering the part at once: a reader who alternates between two partitioned hubs would get the same two pages without end. So a paged scan first reaches the end of the feed,
and a short page separates the passes.

**Cost.** While hubs are partitioned, each switch between them repeats what they do not share. A hub that has restarted during the partition knows nothing of its peer's feed, so the peer repeats all of its own.

**Left.** Depots and gateways do not know what they have merged of another server's feed. Their rows cause no rewind, because a reader without affinity would then repeat whole feeds without end.

**Tests.** `TestFeedRepeatsAStateAfterAnOlderRowOfALaggingHub`, `TestReaderThatAlternatesBetweenHubsReachesTheEnd`.
