# Bug 173: a signing key that a restore had lost could not be revoked

**Found by** the second tester model of the operator's tools.

**Symptom.** `key revoke` failed on the restored hub, and depots accepted the key's tokens.

**Cause.** A revocation required the key's record.

**Fix.** A hub that has lost records signs the revocation of any well-formed id. Depots honour that without a changed record, and now list the key as revoked.

**Test.** `TestRestoredHubRevokesALostKey`.

**Cost.** Such a hub also confirms a mistyped id of 16 hexadecimal digits.

**Left.** Only depots list the lost key.
