# Bug 180: an earlier release supplies another document's photo (open)

**Found by** the developer of the fix of [bug 146](bug-146-placeholder-revisions.md), which causes it.

**Symptom.** A modified device uploads a document that names a foreign photo by its SHA-256 and length. The hub stores it as missing. An earlier release that holds both documents supplies the photo.

**Cause.** Those releases take a blob from any document, and the hub cannot tell that from a holder's answer.

**Why it is open.** Ignoring their answers would lose the photos that only they have, which is bug 147 and worse. Withholding such documents from them needs a check in every way of sending a state, which was not built.

**Test.** `TestReleaseSuppliesNoContentOfAnotherDocument`, expected to fail.
