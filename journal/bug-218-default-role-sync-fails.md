# Bug 218: every sync failed on a server with the default role and a depot's token

**Found by** the tester model of the fix of [bug 208](bug-208-hub-sync-ignores-credentials.md), which caused it.

**Cause.** That fix returned the failure of the credentials' sync on every hub. The default role is hub, and a depot's token may upload no credentials.

**Fix.** Only a hub with peers returns it.

**Test.** `TestSyncOfAHubWithoutPeersNeedsNoCredentials`.

**Cost.** None. No attempt failed.
