# Bug 765: three wrong results of `_revert`

**Found** by two tester models, on real processes.

| Fault | Cause | Fix |
|---|---|---|
| A revert on a depot also erased another author's edit | The depot had pulled both revisions at once, so its row spanned them | A row that spans revisions is reverted only if it names the credential that uploaded them all |
| The revert of a creation left a live order without `channels`, which its crew then dropped | Only generation 1 without attachments counted as a creation, and `channels` was reverted like any member | A creation is a row whose parent is absent or a tombstone. Its revert deletes the document, or keeps `channels` |
| A deletion could not be reverted after a resolution had kept the shorter branch | The longer branch's tombstone won, and the revert required the winner | The revert extends the tombstone that has the deletion mark |

A parent is a tombstone if its id is the hash of one; a second tester model found that case with members. One without members also counts as a tombstone unless its id is the hash of a live revision. A stock peer's ids prove neither, and there a tombstone is far likelier.

**Tests.** `internal/store/revert_test.go`.
