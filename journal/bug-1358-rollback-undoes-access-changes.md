# Bug 1358: the steps of a rollback undid changes of keys and groups

**Found by** a tester model with `rollback_undoes_access_changes.py`, which returns to 0.5.0.

| Change since the backup | After the rollback |
|---|---|
| `key revoke`, on the only hub | That key's tokens worked again |
| Two key rotations and a renewal, on the only hub | The renewed token got 401 |
| `group move --drop-grants`, with any number of hubs | The tablet read its former crew's orders again, and not its new one's |

**Cause.** The steps compared only `credential list` and `user list`, and did not mention that earlier releases ignore groups.

**Fix.** Only the manual changed. The only hub copies its records from its upgraded directory through a temporary link, since credentials sync between the versions. Members of groups get new tokens first.
With those steps, each token had the same access before and after. The script runs the former steps, so it still fails.

**Test.** `TestSingleHubRollsBack` runs the new commands, and presents a token of a later key. The step for groups has no test.

A second tester model found that the temporary link also syncs the orders, so the test no longer showed that the steps before it copy them. It now checks the copy before the link.
