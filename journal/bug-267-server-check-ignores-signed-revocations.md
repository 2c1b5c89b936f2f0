# Bug 267: a depot took credentials from a hub whose token's key was revoked

**Found by** a developer model, by reading. It was reproduced in a test, not on processes.

**Cause.** A restored hub revokes a key that it lacks by a signed revocation alone. The check of the token that a server states read only the key's record.

**Fix.** It also reads the signed revocations of the key and of the name. The check by name alone is unchanged, since a signed revocation does not tell a replacement from a final one.

**Test.** `TestServerCredentialFollowsTheSignedRevocationOfALostKey`, and `TestServerCredentialFollowsASignedRevocationOfItsNameWithoutTheRecord` for the name.

**Cost.** None.
