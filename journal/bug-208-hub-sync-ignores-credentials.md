# Bug 208: `coppice sync` on a hub succeeded although its credentials had not synced

**Found by** the third tester model of the operator's tools. The manual's rollback then lost a confirmed revocation.

**Cause.** The sync of `_auth` ran only on a manual link, and its error was dropped, which is right only for a node that uploads no credentials.

**Fix.** A hub with peers always syncs `_auth` first. The documents still sync after a failure, which the call then returns.

**Test.** `TestSyncOfAHubFailsWithoutItsCredentials`.

**Cost.** One more session for each `sync` of a running hub. No attempt failed.
