# Bug 93: unchanged documents were written or sent again

**Found by** the tester models of the clients and of the known limits.

**A repeated relay from CouchDB** changed every document on the target. Its temporary database gives each revision a new dot in each run, and the native push carried those.
A relay from a stock source now pushes with CouchDB's protocol, which sends only missing revisions. Keeping the temporary database would have kept a copy
of all data on the relay. Test: `TestRepeatedRelayFromCouchDBChangesNothing`. Cost: such a push uses the slower protocol, and loses no exactness, since the source has no dots.

**Imported revisions returned to their uploader.** A server adds its dot to a leaf whose id it cannot verify, and then pushed the whole state back. The feed entry now records
that the client has those leaves, and the delta copies their bodies. Offering the state instead saved nothing, because a transfer carries the body of a leaf with a new dot.
Test: `TestImportedRevisionsDoNotReturnToTheirUploader`. Cost: if the client has edited the document meanwhile, the delta fails and it requests the state.
A page with such an entry is always pushed. At first it was not, so a client without a checkpoint still got the bodies.
