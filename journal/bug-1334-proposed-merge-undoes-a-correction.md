# Bug 1334: the console's proposed merge of three leaves undoes a correction

**Found** by a tester model, in Chromium. A depot changed `result` from "fail" to "pass", and a tablet copied that and went offline. The depot corrected it to "fail", and the tablet added a note, while the hub edited the due date. The console proposed "pass" without a question, and **Merge** deleted the corrected leaf. `auto_merge` gave "fail".

**Cause.** `_diff` compares each loser only with the winner. The depot's leaf equals their common ancestor, so its row has no change, and the console adds up the rows.

**Fix.** With `merged=true`, `_diff` compares each loser with the merge of the leaves before it, by the `Merger` and the ancestry of `PlanMerge`. The console applies those steps in order, and asks about each conflict. It no longer combines rows itself. Without the parameter the rows keep their meaning.

Comparing the losers in pairs was rejected: it would still leave a second merge in JavaScript.

**Cost.** If one loser adds an object and a related one changes a member of it, the paths overlap. The console then shows the changes without a proposal.

**Tests.** `TestConsoleKeepsACorrectionInOneOfTwoLosers`, and `TestMergeStepsAgreeWithPlanMerge` on 500 random trees of three to five leaves.
In Chromium, on 120 random trees with `max` and `union` rules, the console proposed the body of `auto_merge` for 85, and asked about the 35 that `auto_merge` left.

A tester model tried deleted, foreign and wide documents. With 2,000 leaves that each add a member, `merged=true` took 3.2 s, and 0.2 s without it (one run on a busy machine): [bug 1781](bug-1781-merged-diff-is-quadratic.md).
