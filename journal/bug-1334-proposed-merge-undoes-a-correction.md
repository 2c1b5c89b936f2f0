# Bug 1334: the console's proposed merge of three leaves undoes a correction

**Found** by a tester model, in Chromium. A depot changed `result` from "fail" to "pass", and a tablet copied that and went offline. The depot corrected it to "fail", and the tablet added a note, while the hub edited the due date. The console proposed "pass" without a question, and **Merge** deleted the corrected leaf. `auto_merge` gave "fail".

**Cause.** `_diff` compares each loser only with the winner. The depot's leaf equals their common ancestor, so its row has no change, and the console adds up the rows.

**Open.** The console cannot tell from a pruned tree whether two losers share a revision that the winner lacks. `_diff` would have to compare the losers in pairs, or merge them in turn as `PlanMerge` does, which changes the meaning of its rows.

**Test.** `TestConsoleKeepsACorrectionInOneOfTwoLosers` is expected to fail.
