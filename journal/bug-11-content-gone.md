# Bug 11: an edit was refused as "content gone" while the content existed

**Found by** the tester model of attachments, in three ways: a depot with a new disk, a depot whose tablet alone had the photo, and damage on a server that gave a mere reader a refused edit.

**Cause.** Every failure of the download counted as absence, also when nobody had been asked. A lost attachment was requested as a document, whose failure deferred it.

**Fix.** Only a server's explicit answer counts as absence. A depot without a record asks on behalf of the client's channel, which the hub verifies. Servers also search among their clients,
with a fetch that defers nothing. Until then the edit is pending, and the advice to delete the attachment is gone. [Bug 10](bug-10-retained-photos-lost.md) has what follows.

**Test.** `TestHubsRetainAttachmentsThroughTheReplacementOfBothDisks`, `TestDepotAsksItsClientsForContentThatTheHubHasLost`, `TestDamageOnAServerDefersNothingOfATabletThatLacksTheContent`.

**Cost.** An edit whose content is gone takes at least 10 s, so on a manual link a second sync. It waits while a peer hub is down.
