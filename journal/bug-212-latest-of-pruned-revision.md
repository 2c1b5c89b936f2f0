# Bug 212: `latest=true` answered 404 for a pruned revision

**Found by** the tester model who checks histories. `GET ?rev=R&latest=true` of a live document answered `missing` after more than `revs_limit` edits, while `open_revs` returned the descendant.

**Cause.** That request had a lookup of its own, which read no fingerprints.

**Fix.** It uses the lookup of `open_revs`, and returns the best of the leaves.

**Test.** `TestLatestResolvesPrunedRevision`.

**Cost.** None.
