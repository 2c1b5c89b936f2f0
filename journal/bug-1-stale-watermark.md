# Bug 1: nodes deleted on a report that no longer held

**Found by** the testers of attachments and of leads. After both hubs were restored, a depot evicted about 258 photos that then existed nowhere. While a replaced hub was empty, a depot evicted 39 of 60, and a tablet dropped its order.

**Cause.** The watermark of what two hubs hold only grew, was stored, and outlived the session that had proved it. A depot also relayed a confirmation for as long as it kept the eviction marker.

**Fix.** A watermark belongs to one session and ends with it. Each acknowledgement recomputes it from the upstream's report, so it can fall, and a fall wakes idle sessions.
Hubs exclude their damaged documents and tell each other. A relayed confirmation needs a current watermark too. The budget is enforced only while an upstream is connected, or
once after it has answered a manual link. The old, growing value remains only to select the states that need an attestation.

**Test.** `TestEvictionStopsWhileAReplacedHubIsEmpty`, `TestTabletEvictsNothingThatRestoredHubsHaveLost`, `TestRemovalIsNotConfirmedWhileAReplacedHubIsEmpty`, `TestEvictionSparesAnAttachmentThatAHubHasLost`.

**Cost.** Nothing is dropped or evicted behind a hub whose peer is down, or behind a depot that is cut off. Each acknowledgement between hubs carries a report of a few bytes.

**Options that lost.** Lowering the stored value when a checkpoint shows a loss does not reach a tablet behind a depot. An expiry time would still allow evictions within it.

**Second fix.** The tester of the photo fixes pointed out that an offline node with a full disk still evicted on its last report, and a manual depot repeated its report for good.
Such a node now refuses the new attachment, and a manual link's report ends after 5 minutes: `TestTabletEvictsForANewAttachmentOnlyWhileConnected`, `TestReportOfAManualDepotExpires`.

**Left.** A restore of both hubs within those 5 minutes goes unnoticed (`TestReportOfAManualDepotEndsAtARestore`, expected to fail). Without that time, no client of a manual depot could ever free space.
Nodes of 0.3.0 ignore a lower report.
