# Bug 1090: a depot confirms an edit that the only hub has lost

**Found by** a tester model with `depot_confirms_lost_edit.py`, from the unexplained seeds of [bug 692](bug-692-leak-after-an-emptied-hub.md). It also occurs at f43f6a5e.

**How it shows.** On separate processes, with one hub:

1. A tablet uploads an edit directly to the hub. The order then leaves the channel. The tablet retains it, and the depot, which has only pulled it, drops it.
2. The hub is restored from its latest backup, which precedes the order.
3. The tablet syncs with the depot, before or after the hub's next backup. After that backup it drops the order.

No node has the edit then, and the tablet is caught up. If the tablet syncs with the hub in step 3, the hub regains the edit.

**Cause.** The depot's eviction marker outlived the hub's state that it described, and two rules trusted it.

- `isTransferCovered` acknowledged a push that the marker covered, and forwarded nothing, even if only one hub had confirmed the marker.
- `encodeRemoval` reported a second copy once a backup covered the marker's sequence. A marker is never uploaded, so that proves nothing after a restore.

**Fix.** A confirmation by the only hub holds only in the epoch that gave it. A hub with an old or empty disk always has a new epoch.

- Each replica report to a depot carries that epoch, also through other depots. The depot stores it with each eviction marker and retained document that has a single copy.
- In another epoch the confirmation is *unverified*. It covers no push, and no backup completes it. A depot that is a client receives it as unconfirmed, or it would store it under the new epoch.
- A request by id for such a document makes the depot ask its upstream. The answer replaces the evicted version, so the marker no longer claims what the hub has lost.
- A node uploads a hidden document again if the answer to its probe is unverified, or if a removal no longer covers what it retains. That reaches an edit which the marker had acknowledged before the loss.

**Options that lost.** They were judged by reading the code, and none was built.

| Option | Problem |
|---|---|
| Only a marker with `FlagReplicated` covers a push | With one hub, each stale state that a tablet offers becomes a pending record, with its photos. A tablet that returns after the next backup can still drop first |
| The tablet drops only once this depot has acknowledged its push | It needs the first option, and the store knows only whether any upstream has acknowledged |
| The depot asks the hub about every marker before it reports a second copy | A request for each marker, and further syncs before each drop, also if the hub never restarts |
| The depot distrusts its markers when it detects a rollback | `detectHubRollback` needs a shared epoch, which an empty hub lacks. A depot behind another depot sees no Hello of the hub |
| One sequence, below which markers are distrusted | `RepeatRemovals` gives a marker a new sequence |

**Cost.** With two hubs the epoch is 0, and is neither sent nor stored. With one, it adds up to 10 bytes to each such report and marker.
Every start of the hub counts, also with an intact disk. After it, a retained edit whose marker is older may be uploaded once more, and a manual tablet needs a further sync to drop it.
A stale state that a tablet offers for such a marker becomes a pending record. None of this was timed.
After a restart, a stale tablet's sync with its depot moved 3.3 MB instead of 28 KB (200 orders with a photo of 100 KB each, one run).

**Follow-up.** A tester model found two regressions, [1160](bug-1160-reader-refused-after-a-hub-restart.md) and [1161](bug-1161-repeated-uploads-exceed-the-pending-limit.md),
and a case that the fix covers only in part, [1162](bug-1162-lost-edits-return-slowly.md). None of them lost an edit. Their files have the fixes.

**Tests.** `TestDepotForwardsARetainedEditThatTheOnlyHubHasLost`, `TestRetainedEditIsDroppedOnlyAfterABackupThatHoldsIt` and `TestTabletRepeatsARetainedEditThatARemovalNoLongerCovers`.
The script passes with the tablet returning before and after the next backup.
No test needs the epoch of a depot's *retained* document: in two histories that were tried, the hub regained the edit without it.

**Simulation.** With one hub, documents of 0.4.0 and frequent empty disks in every seed, 14 of the seeds 1 to 11,000 failed before the fix, and 8 after it.
The fix also changes the interleavings, so not every difference is its effect. "A tablet has not uploaded" fell from 3 seeds to none. The eight that remained had other causes. With their fixes, all 11,000 seeds pass.

| Seeds | Symptom | Bug |
|---|---|---|
| 8615, 10765 | A tablet receives a revision of another channel | [1260](bug-1260-restatement-hides-a-migrated-move.md) |
| 5384 | The hub loses a move of 0.4.0 | [1261](bug-1261-narrow-depot-loses-a-move.md) |
| 2826, 4858, 4685 | A released record returns to the quarantine, or a tablet keeps a stale order | [1262](bug-1262-regained-document-lacks-a-former-channel.md) |
| 10087 | A tablet and the hub have equal leaves and different digests | [1263](bug-1263-lagging-migrated-copy-adds-a-creation.md) |
| 5716 | A tablet neither lists a refusal of its losing creation nor counts it as pending | [1264](bug-1264-accepted-record-hides-a-displacement.md) |

Another 5,000 seeds of that search found bugs [1267](bug-1267-migrated-move-follows-another-creation.md) and [1268](bug-1268-release-accepts-other-channels.md).
They and 5,000 seeds of the default configuration also had these failures, which occur without the fixes above too:

| Seed | Configuration | Symptom | Cause |
|---|---|---|---|
| 21947 | The search | A move of 0.4.0 that passes two depots stays in the quarantine without a cause | The checker. The depot may not write the move's channel, and the tablet that may has lost its disk, so the quarantine is right. `isUnauthorizedForward` now accepts only that combination |
| 22171 | The search | A tablet syncs without end, and never reports that it has caught up | [Bug 1471](bug-1471-endless-reconnects-past-a-partial-depot.md) |
| 813001680 | Default | Two depots keep a provisional creation that the hub has made final | [Bug 1470](bug-1470-lagging-depot-replaces-a-final-creation.md) |
| 813000343 | Default | An on-demand tablet stays above its budget | The checker. A hidden document with a quarantined record shares the file, and is [exempt from drops and evictions](../docs/dropping.md#current-reports). The check exempted only visible ones |
| 812000084 | Default | A depot raises the alarm for a counter that covers an unacknowledged edit, after a restore of the only hub | [Bug 1472](bug-1472-acknowledged-leaf-returns-at-a-cut-off-depot.md) |
| 812000369 | Default | A hub's write fails because its disk has not answered for 20 s, which the check does not expect | The checker. A clock jump of 2 h during an fsync counts as 1 s of the store's timeout, and a pause of 19.9 s began at that instant. The check now adds that second, only to such a stall |
