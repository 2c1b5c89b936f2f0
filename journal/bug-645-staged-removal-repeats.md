# Bug 645: a resumed session fetches the same staged removal again

**Found by** seed 522008826, with frames of one byte, and a simulated link on which every ordinary session ended. The seed passes since that link was corrected.
`TestTabletCatchesUpOnShortConnectionsWhileItRetainsADocument` shows the bug; with a second hub, which lets the tablet drop the document, it passes.

**Cause.** A removal that exceeds a frame is a staged transfer. A session that completes one from an earlier session treats it as outdated, and requests the document again.
A state would then be small, because the have set has changed. The removal of a retained document is as large as before. The resumed session ends as steady after its first part,
and the ordinary one breaks before its last. Other documents are not delayed.

**Open.** With default frames it should need thousands of writer ids; that was not run. A fix could skip the second request if the removal has changed nothing.

**An attempt** let the sender rebuild a retained removal, and report it as current if its bytes are the same. The tablet then settled after each transfer, and without that change it had not after 3 MB.
It was not kept, because the test still fails. On that link one transfer takes about 150 KB, above the test's limit, and the next session at once probes the document again, so the status is caught up only for an instant.
A whole fix needs a probe that does not unsettle the pull, or a removal that omits a version vector which the client already has.
