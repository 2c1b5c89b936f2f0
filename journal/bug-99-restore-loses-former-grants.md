# Bug 99: a restored hub refused the edit of a tablet that had changed crews

**Found by** the tester model of the operator's tools.

**Symptom.** An edit that the hub had lost was hidden on the tablet, and refused in every sync.

**Cause.** Former grants existed only in the credential's record, which the restore reverted.

**Fix.** A token repeats its former grants. A hub that has lost records rebuilds the record from the token at its first request, and revokes the predecessors.
Taking the restored record's grants as the former ones was rejected: it misses an intermediate crew, and cannot tell a replacement from a revocation followed by a new credential.

**Test.** `TestRestoredHubRebuildsACredentialFromItsToken`.

**Cost.** For 30 days, the token of a replaced credential is longer by its former grants, at most 2 KB before encoding.

**Second fix.** A token has a digest of larger former grants, and the hub finds them in the restored record (`TestRestoredHubKeepsLongFormerGrantsOfItsBackup`).

**Third fix.** A depot's first report after a loss also returns larger former grants, which that digest verifies (`TestRestoredHubGetsLongFormerGrantsFromADepot`).

**Left.** Tokens of 0.3.0 or earlier, and larger former grants that followed the backup if no depot has returned them to the hub that gets the token's first request, as the tester model of the fix showed with two hubs (`TestRestoredHubKeepsLongFormerGrantsThatFollowedItsBackup`):
grant the former channels again. The script's `_replicate` still copies no hidden document.
