# Bug 253: an edit that its depot had discarded was reported as uploaded

**Found by** the tester model of recorded histories. The author showed `uploaded` and no pending edit, although it held the only copy.

**Cause.** The discard ended the depot's relayed refusal, and the depot's earlier acknowledgement remained.

**Fix.** A document that the pull has set aside for a discard is pending, unless a hub has acknowledged as much. It is not called refused, because a hub may have
accepted it from another node.

**Test.** `TestDiscardOnADepotReachesItsTablets`. **Cost.** None.
