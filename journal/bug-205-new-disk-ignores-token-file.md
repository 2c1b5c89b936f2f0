# Bug 205: a node with a new disk never returned to its token file

**Found by** the tester model of the operator's tools, as a remainder of [bug 107](bug-107-restore-loses-key-of-renewal.md).

**Symptom.** A restored hub lacked the key of a depot's renewal. With a new disk, the depot answered 503, although `TOKEN_FILE` was valid.

**Cause.** `TOKEN_FILE.renewed` replaced the configured token, and the earlier ones were only in the data directory.

**Fix.** The node also tries `TOKEN_FILE`. Since that expires, the last renewal of another key is kept in `TOKEN_FILE.earlier`.

**Tests.** `TestEarlierTokensOutlastTheDataDirectory`, `TestRestoredHubsReturnToEarlierTokensWhileTheyWaitForEachOther`.

**Cost.** One more secret file beside the token.
