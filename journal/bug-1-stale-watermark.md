# Bug 1: nodes deleted on a report that no longer held

**Found by** the testers of attachments and of leads. After both hubs were restored, a depot evicted about 258 photos that then existed nowhere. While a replaced hub was empty, a depot evicted 39 of 60, and a tablet dropped its order.

**Cause.** The watermark of what two hubs hold only grew, was stored, and outlived the session that had proved it. A depot also relayed a confirmation for as long as it kept the eviction marker.

**Fix.** A watermark belongs to one session and ends with it. Each acknowledgement recomputes it from the upstream's report, so it can fall, and a fall wakes idle sessions.
Hubs exclude their damaged documents and tell each other. A relayed confirmation needs a current watermark too. The budget is enforced only while an upstream is connected, or
once after it has answered a manual link. The old, growing value remains only to select the states that need an attestation.

**Test.** `TestEvictionStopsWhileAReplacedHubIsEmpty`, `TestTabletEvictsNothingThatRestoredHubsHaveLost`, `TestRemovalIsNotConfirmedWhileAReplacedHubIsEmpty`, `TestEvictionSparesAnAttachmentThatAHubHasLost`.

**Cost.** Nothing is dropped or evicted behind a hub whose peer is down, or behind a depot that is cut off. Each acknowledgement between hubs carries a report of a few bytes.

**Options that lost.** Lowering the stored value when a checkpoint shows a loss does not reach a tablet behind a depot. An expiry time would still allow evictions within it.

**Left.** An offline node whose disk refuses a new attachment evicts on its last report, since the new one has no copy at all. A manual depot repeats the report of its last sync.
Nodes of 0.3.0 ignore a lower report.
