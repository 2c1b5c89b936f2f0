# Bug 763: the automatic merge of two opposite resolutions erases both edits

**Found** by a tester model. Two tablets had the same mergeable conflict, and each kept its own leaf. The hub merged the resolutions into the original body, without a conflict.

**Cause.** Both leaves are latest common ancestors, and the base was their merge. Against that base, each resolution removes the other's edit.
The property test's reference had the same rule, so it agreed.

**Fix.** With an unshared resolution on each side, the base is unknown, and the conflict stays. The reference has the rule too.
The first version also required several bases. A second tester model let each resolution meet the automatic merge first, which then was the only base.
One resolution still merges with an automatic merge of the same leaves, and prevails.

**Cost.** Two resolutions that would combine, also those of different conflicts, stay a conflict.

**Test.** `TestOppositeResolutionsStayAConflict`, and its variant after an automatic merge.
