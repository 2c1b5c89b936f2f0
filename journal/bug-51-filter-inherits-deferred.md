# Bug 51: a filtered `_replicate` inherited another's deferred documents

**Found by** the tester model of sync. After an unfiltered push was refused for one document, a push of another channel failed for that document for good.
After a cancelled pull, a filtered one copied documents outside its channels.

**Cause.** The checkpoint was keyed by the credential and the source's epoch. Its positions are per channel, but its deferred documents are not.

**Fix.** Each filter has its own checkpoints. The client adds a hash of the filter to its own keys, and combines the epochs in its `Hello` with that hash, which
separates them on a server of any release.

**Test.** `TestDeferredDocumentHoldsUpNoOtherDocumentOrFilter`.

**Cost.** A changed filter, and each filtered replication after the upgrade, compares digests once instead of continuing from a position. No attempt failed.
