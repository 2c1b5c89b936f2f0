# Bug 795: a node with the default role and a depot's token never finishes a sync

**Found** by a tester model. 0.5.0 syncs such a node; with history on, every session ended with "unexpected HistoryPosition".

**Cause.** The client takes the session for one between hubs by its own role, and the server judges by the credential.

**Fix.** The server ignores that client's history checkpoint, and sends it no records.

**Test.** `TestNodeWithTheRoleOfAHubSyncsWithADepotsCredential`.
