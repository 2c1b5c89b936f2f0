# Bug 1060: a depot cannot correct its creation in a channel that it does not serve

**Found by** the routing model, once its depots wrote as the store's do.

**How it shows.** An administrator creates an order on a depot in a channel outside the subscription, and then moves it. If one push has both, the hub keeps the first channel, and lists a conflict.
If the hub already has the creation, the move can wait in the quarantine. Nothing is lost.

**Cause.** The store does not know the name of its depot's credential, so the creation has no author, and the depot gets no author's rights.

**Open.** Both options failed on paper.

- Giving any depot those rights lets it claim a hub's order, whose creation has no author either, on the other hub, and move it to itself.
- If the hub names the depot as the author, its creation differs from the copies on that depot and its tablets, which then count as another document.

The depot would have to name itself when it issues the creation. That has a cost too: two depots, or a depot and a hub, that create one id in an unserved channel
would then have distinct creations, and a conflict would become a quarantined record. Naming itself only at the correction avoids that, but helps only while no hub has the creation.

**Test.** `TestDepotUploadsItsCorrectionOfACreationOutsideItsChannels` is expected to fail.
