# Bug 1: nodes deleted on a report that no longer held

**Found by** the tester models of attachments and of leads. After both hubs were restored, a depot evicted about 258 photos that then existed nowhere. While a replaced hub was empty, a depot evicted 39 of 60, and a tablet dropped its order.

**Cause.** The watermark of what two hubs hold only grew, was stored, and outlived the session that had proved it. A depot also relayed a confirmation for as long as it kept the eviction marker.

**Fix.** A watermark belongs to one session and ends with it. Each acknowledgement recomputes it from the upstream's report, so it can fall, and a fall wakes idle sessions.
Hubs exclude their damaged documents and tell each other. A relayed confirmation needs a current watermark too. The budget is enforced only while an upstream is connected, or
once after it has answered a manual link. The old, growing value remains only to select the states that need an attestation.

**Test.** `TestEvictionStopsWhileAReplacedHubIsEmpty`, `TestTabletEvictsNothingThatRestoredHubsHaveLost`, `TestRemovalIsNotConfirmedWhileAReplacedHubIsEmpty`, `TestEvictionSparesAnAttachmentThatAHubHasLost`.

**Cost.** Nothing is dropped or evicted behind a hub whose peer is down, or behind a depot that is cut off. Each acknowledgement between hubs carries a report of a few bytes.

**Options that lost.** Lowering the stored value when a checkpoint shows a loss does not reach a tablet behind a depot. An expiry time would still allow evictions within it.

**Second fix.** The tester model of the photo fixes pointed out that an offline node with a full disk still evicted on its last report, and a manual depot repeated its report for good.
Such a node now refuses the new attachment, and a manual link's report ends after 5 minutes: `TestTabletEvictsForANewAttachmentOnlyWhileConnected`, `TestReportOfAManualDepotExpires`.

**Third fix.** A restore of both hubs within those 5 minutes went unnoticed. Reading the code showed a second way: a manual tablet's download from a depot of the same epoch
started an eviction on the report of its last sync, however old. A manual link now requests the report over HTTP. A depot holds one request open for the 5 minutes, and withdraws its own report
at any failure, new epoch or lower report. An eviction outside a sync confirms the report with one request.
`TestReportOfAManualDepotEndsAtARestore`, `TestDownloadRenewsNoWithdrawnReportOfAManualTablet` and `TestManualTabletEvictsForSpaceOnlyOnAConfirmedReport` show it.

It costs a manual depot one request every 5 s for 5 minutes after a sync. Its clients free nothing once it is cut off, or behind a server of 0.3.0.
Ending the report with the session would have been simpler, but no manual client of a manual depot could then free space.

**Fourth fix.** Nodes of 0.3.0 ignore a lower report, but store one that names a single copy, and evict nothing on it. A server now sends that to such a tablet while its report is below an earlier one:
`TestReleaseEvictsNothingOnAWithdrawnReport`. Those tablets too now exceed their budget while a hub is down.

**Left.** No message reaches an offline tablet. That test first failed because 0.3.0 also remembers, until a report covers them or it restarts, the states that its downloads have confirmed; nothing clears those.
`TestReleaseEvictsNoConfirmedDownloadOnAWithdrawnReport` shows that, and is expected to fail.
A depot of 0.3.0 would confirm its clients' removals on the report of a single copy, so it gets none. `TestReleaseDepotEvictsNothingOnAWithdrawnReport` is expected to fail.

A connected tablet of 0.3.0 also ignores the report until its upload is complete. The tester model of the fourth fix lost 258 of 400 photos that way, after a restore of both hubs.
An acknowledgement that 0.3.0 would accept earlier would have to confirm documents that the hub lacks.

**Attempt that failed.** Omitting `CapabilityOnDemand` from the `Hello` for such clients kept all 400. But they then download everything and evict nothing, also while both hubs run
(`TestReleaseEvictsNothingOnAWithdrawnReport`), so a hub's upgrade would fill their disks. Omitting it only until each client has uploaded again after a restore was not built.
