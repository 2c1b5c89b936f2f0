# Bug 1050: a review merged a pending record under rights that had just been revoked

**Found** by a failure of `TestKeyRevocationKeepsAPendingRevisionInTheQuarantine` on a busy machine: the tombstone of a revoked key deleted a document that was created after the revocation.

**Cause.** A review looks up the sender's rights, and then locks the document. The revocation and the creation can both fall between the two. The failure was not traced, but this order gives the same result.

**Fix.** The store counts the changes of credentials. A replay compares the count under the document's lock, and the judgement starts again if it has changed.

**Test.** `TestReviewDoesNotApplyRightsThatWereRevokedMeanwhile`.
