# Bug 1691: a search never ends for a sender that may not read the supplied content

**Found by** seed 930006629 of the simulation, at dc4ce88c.

**How it shows.** The only hub loses its disk, and first receives another creation of an id. An on-demand tablet then pushes the original, whose photo it has not downloaded.
A reader of the other creation has the same photo. The push stays deferred with `seeking_content` without end, and never reaches the quarantine.

**Cause.** Content that a third node supplies proves nothing for a sender that may not read the document. Such a sender may refer to it only after its search has failed.
But each delivery ended the search, and each retry of the push started another, so none reached its timeout.

**Fix.** A server does not ask its clients for content that it has already received for that document. The next search therefore reaches its timeout, and the push becomes a record with the content.

**Cost.** None. The sender still waits for a whole timeout, so its answer comes no earlier than for content that no node has.

**Test.** `TestSearchEndsForASenderThatMayNotReadTheSuppliedContent`.

**Retest.** On real processes, a tester model saw no record after 70 s at dc4ce88c. With the fix it came after 16 s, also from a holder of 0.5.0. The sender read nothing of the other creation, and a release kept both photos.
