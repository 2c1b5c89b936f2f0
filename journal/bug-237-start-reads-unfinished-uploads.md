# Bug 237: a start read every unfinished upload

**Found by** rerunning an earlier tester model's script: a hub with 30 unfinished uploads read 58.9 MB at its start, and 0.3.0 read 0.3 MB. Bisection gave c6ed775.

**Cause.** Only the first run of the maintenance skipped the sweep of staged content. Since pending revisions, the authenticator requests a second run at every start.

**Fix.** While there are staged items, the sweep runs at most once an hour, whoever requests a run. The hub reads 0.4 MB.

**Test.** `TestStagedContentIsNotReadAtStartAndExpiresUnasked`.

**Cost.** None.
