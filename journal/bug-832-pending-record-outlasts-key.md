# Bug 832: a refused push was merged after its token's signing key was revoked

**Found by** a tester model: `revoked_key_leaves_pending_revision.py`.

**Symptom.** A later reassignment merged the revision, and it won.

**Cause.** A pending record named its sender, but not the key, and a hub checked only the name's revocation.

**Fix.** Each sender of a record has the key of its token. A hub does not merge a record whose key is revoked. An administrator can still release it.

**Tried and undone.** The same rule for a changed password failed `TestPendingRevisionOutlastsAPasswordButNotAGrant`: a stock replicator never resends, so a routine change would strand honest edits.
A server cannot tell a routine change or replacement from one after a theft. Removing the user, or revoking the credential, says so.

**Cost.** After `key revoke`, honest records also wait in the quarantine, unless the device pushes again to a hub. Records of earlier versions name no key.

**Test.** `TestKeyRevocationKeepsAPendingRevisionInTheQuarantine`.
