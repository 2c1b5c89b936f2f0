# Bug 1600: a late cancellation overrules a shard's handover

**Found by** a tester model, by reading `shard.Map.Merge`, and shown on four hubs.

**How it showed.** The regions were partitioned while the east completed a move. The west still listed the move as running, and an operator cancelled it there.
After the partition, the east answered 404 to 32 of 1,196 reads of orders that it had acknowledged. That ended once the target had pushed its replica back, so nothing was lost.

**Cause.** The handover and the cancellation gave the slot the same version, and the greater hub name won. Two or more concurrent changes always won.
The former source then served again, without the writes that the target had acknowledged since the handover.

**Fix.** A change of the serving hub raises the slot's version to the next multiple of 65,536, so it outranks every concurrent change that is no handover.
That order is safe for a target that saw the cancellation first: it deletes its replica only after a push to the source, which is sealed until the handover.

**Cost.** A cancellation, or a drain of the target, that is concurrent with the handover has no effect on that shard. The operator repeats it.
Before, that was so for half of the pairs of hub names. A concurrent removal of the target was [bug 1840](bug-1840-handover-to-a-removed-hub.md).

**Test.** `TestHandoverOutranksConcurrentChanges`.

**Retest.** A tester model repeated the first case, and ran a drain, four changes of the move and a removal of the source beside a handover. The maps converged, and no read got a 404.
