# Bug 180: an earlier release supplies another document's photo

**Found by** the developer model of the fix of [bug 146](bug-146-placeholder-revisions.md), which causes it.

**Symptom.** A modified device uploads a document that names a foreign photo by its SHA-256 and length. The hub stores it as missing. An earlier release that holds both documents supplies the photo.

**Cause.** Those releases take a blob from any document, and the hub cannot tell that from a holder's answer.

**Fix.** A node withholds a state with an unproven reference from those releases, in both directions. Every state leaves through one of two functions: `ReadDeltas` turns it into an offer,
and `ReadTransfers` answers with a failure. An old node that has the content for that document still supplies it, because a search needs no state.
Ignoring their answers would have lost the photos that only they have, which is bug 147.

**Test.** `TestReleaseSuppliesNoContentOfAnotherDocument`. It used to wait until the old tablet had the document, and now also accepts that it defers it.

**Cost.** On-demand nodes of 0.3.0 now defer such a document too, as ordinary ones already did.
