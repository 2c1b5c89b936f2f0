# Bug 108: a restore invalidated a later token with many channels

**Found by** the tester model of the operator's tools.

**Symptom.** The hub answered 401 to the depot, which then answered 503 to its tablets.

**Cause.** The token has only a digest of its grants, and the restore lost their record.

**Fix.** A depot whose grants are unknown may still exchange `_auth`. In its first report after a loss it returns all long grants that the hub lacks, and a token's signed digest verifies them.

**Test.** `TestRestoredHubGetsTheGrantsOfADigestFromADepot`.

**Cost.** Each depot reads all credential records once after a restore.

**Left.** Without an upgraded depot that holds the record, the grants exist nowhere, and the credential must be issued again (`TestTokenWithLongGrantsOutlastsARestoreWithoutADepot`).
A token limit of 400 KiB, which lists all grants, was run and passed that test. It was rejected: every request would carry them in a header, past the limits of proxies and of 0.3.0 servers.
