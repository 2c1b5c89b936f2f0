# Bug 88: a pause blocked a text edit, and did not stop a hub's photos

**Found by** the tester model of attachments.

**Cause.** The sender tested the pause before it tested whether it had the content. Only outgoing sessions knew of the pause.

**Fix.** The order is reversed, and the pause covers the sessions and requests of peer hubs. A paused document counts as pending.

**Test.** `TestPausedTabletUploadsAnEditWhoseAttachmentItLacks`, `TestPausedHubExchangesNoAttachmentsWithItsPeer`.

**Cost.** None.

**What failed.** With the sessions paused, the photos still moved: the hub relayed the pause as a refusal, so its depot went to the other hub and carried them.
