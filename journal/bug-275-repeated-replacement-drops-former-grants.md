# Bug 275: repeating a lost replacement dropped the former grants

**Found by** the tester model of the clients' histories. The tablet's offline edits were refused for good.

**Cause.** The signed revocations that a depot returns did not tell a replacement from a revocation and a new credential.

**Fix.** A credential that follows a final revocation gets one more signed statement. Without it, a replacement within 30 days of the lost one keeps the grants of the restored record.

**Test.** `TestRepeatedReplacementAfterARestoreKeepsFormerGrants`.

**Cost.** A hub of 0.3.0 signs no such statement, so its lost revocation and `issue --replace` count as a replacement. Grants that only the lost credential had are still lost.
