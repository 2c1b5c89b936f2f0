# Bug 936: a sync reported the counts of its last peer only

**Found** by a tester model (`sync_reports_only_the_last_peer.py`). A hub with two peers pulled five documents and reported 0.

**Cause.** Each peer's result replaced the one before. A gateway did the same with its shards.

**Fix.** Both add the results with `JoinResults`.

**Test.** `TestSyncCountsTheDocumentsOfEveryPeer`.
