# Bug 1781: `_diff?merged=true` takes quadratic time

**Found** by a tester model of [bug 1334](bug-1334-proposed-merge-undoes-a-correction.md). With 2,000 leaves that each add a member, the request took 3.2 s, and 0.2 s without the parameter.

**Cause.** For each loser, the merge so far was encoded, parsed and compared in full. The row then omitted every member that only earlier losers had.

**Fix.** `Merger.BuildProjection` returns only those members and attachments of the merge that the base, the winner or this loser has. A value that is compared as a whole stays whole, so the rows are the same.
Ten times the leaves, 2,000 against 200, now take 13 times the processor time, or 67-95 ms. They took 61 to 71 times (three alternating runs on a busy machine).
A `union` array to which every loser adds is still quadratic, as is its response.

**Tests.** `TestMergeStepsAllocateInProportionToTheLeaves` and `BenchmarkScalingOfMergeSteps` fail without the fix. `TestProjectionHasTheChangesOfTheWholeResult` compares both ways on 12,000 random merge steps.

**A tester model** wrote 900 random conflicts with nested values, attachments and `max`, `union` and `by_index` rules to a server of dc4ce88c, and restarted it with the fix. All 1,800 `_diff` responses, with and without `merged=true`, kept their bytes.
