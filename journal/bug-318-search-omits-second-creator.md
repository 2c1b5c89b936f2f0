# Bug 318: a hub's search omits the connected author of a second creation

**Found by** the simulation, seed 141003022 at a511353.

**Symptom.** A hub reported a photo as missing and raised the damage alarm, although a connected depot had it. The hub served the photo about a second later.

**Cause.** The depot had created an id that existed in a channel outside its grants, so the hub refused its leaf. An on-demand tablet with access to both channels delivered that leaf without the content.
`searchClients` takes the channels of the stored document, and `WatchSoughtAttachments` asks only their readers. The depot's channel joins the document with the merge, which waits for the search to fail.
Unlike in bug 226, the holder is in reach.

**Test.** `TestSearchAsksTheAuthorOfASecondCreation` is expected to fail. It also requires that the photo arrives afterwards, and that no finding remains.

**Attempt.** Asking every client passes the test, but discloses ids to credentials without the grant. The search would need the channels of the offered leaf. Those are the sender's claim, and a search discloses an id and a digest to their readers.

**Fixed in 0.5.0.** See [omit only content that a hub holds](omit-only-uploaded-content.md).
