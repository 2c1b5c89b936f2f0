# Bug 939: _resolve and _revert refused w=2

**Found** by a tester model, by comparing the HTTP API with its manual. Both answered 400.

**Cause.** Coppice's own routes refuse unknown parameters, and theirs did not list `w`. `_revert` also lacked the wait.

**Fix.** Both take `w` like any other write.

**Test.** `TestResolveAndRevertTakeAQuorum`.
