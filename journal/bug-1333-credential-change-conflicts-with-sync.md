# Bug 1333: issuing or revoking a credential failed with an update conflict

**Found** by a tester model. While both hubs changed one credential and one group, 25 of 1,800 calls got 409 "Document update conflict". Each record is written separately, so a failed call could have stored some.

**Cause.** A management call writes on the leaves that it has read. Its mutex does not exclude the sync of `_auth`, which can replace them in between.

**Fix.** The hub reads that record again, and stores the same signed statement beside the one that has arrived. The result equals that of a sync just after the call.

**Test.** `TestCommitStoresAStatementBesideOneThatArrivesAfterItsRead`.

Another model replaced and revoked one credential 150 times on each of two sharded hubs at once. No call failed, the hubs agreed, and the last 12 tokens were refused.
A crash between the two writes could lose a concurrent leaf: see [bug 1660](bug-1660-interrupted-commit-loses-a-statement.md).
