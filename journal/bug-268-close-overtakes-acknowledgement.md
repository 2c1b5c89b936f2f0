# Bug 268: a server kept the copy of a finished download

**Found by** one failure of `TestHotDocumentWithManyLargeLeavesArrives` under load. The hub retained 16 MiB after the sync, until they expired.

**Cause.** A one-shot client sends its last acknowledgement and then closes. If the server's sender was busy, the end of the session cancelled it before it had handled
that acknowledgement, which releases the retained transfers.

**Fix.** The sender applies an unhandled settled acknowledgement to its retentions when it ends.

**Test.** `TestAcknowledgementBeforeACloseReleasesTheRetainedSnapshot` failed in 10 of 10 runs without the fix. The original failure was not repeated. **Cost.** None.
