# Bug 64: a backup held the private attestation key

**Found.** The tester model of leads, who found its bytes in the backups of a depot and a tablet.

**Cause.** The key is metadata of the link, and a backup copied all metadata.

**Fix.** A backup omits it. A restored node reads `TOKEN_FILE.key`, as one with an empty disk does.

**Tests.** `TestBackupOmitsTheAttestationKey`.

**Cost.** Without that file, a restored node needs a new credential before its attestations are valid again. Earlier backups still hold the key.
