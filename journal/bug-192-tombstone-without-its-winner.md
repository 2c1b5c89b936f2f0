# Bug 192: a resolution's tombstone arrived without its winner

**Found by** the tester model of the fixes to stock clients, and the tester model of the APIs. The fixes of bugs 161, 162 and 165 had each covered one trigger.

**Symptom.** A live order read as deleted. When the winner followed, it had a false delete conflict, and the former crew could read it.

| Trigger | Cause | Fix |
|---|---|---|
| CouchDB's validation function forbids a pushed winner | `_bulk_docs` is not atomic | A push sends a tombstone in a second request, after the live leaves of its document |
| A `selector` passes the tombstone only | The pull checked only `channels`, and the push nothing | Both omit the tombstones of a live document if the target would have no live leaf |
| Coppice refuses the winner for a limit, invalid `channels`, a stub, or a creation outside the grants | Only a pending winner held its tombstone back | The tombstone gets the winner's error. The replicator offers it again with the corrected winner |

**A failed attempt.** At first any refused live revision held back every tombstone, so one invalid loser blocked all resolutions. The tester model of that fix found it.
A tombstone is now withheld only if no live leaf would remain in the current channels (bug 228).

**Tests.** `TestInvalidLoserHoldsBackNoTombstone`, `TestInvalidLoserHoldsBackOnlyTheDeletionOfTheLastLeaf`,
`TestPushWithholdsTheTombstoneOfAForbiddenWinner`, `TestPullWithholdsTheTombstoneOfAForbiddenWinner`, `TestSelectorCopiesNoTombstoneWithoutItsWinner`,
`TestTombstoneIsWithheldWithAnInvalidWinner`.

**Cost.** One more request for a pushed page with a resolution, between which CouchDB shows the conflict. One more `_bulk_get` for a pulled batch with lone tombstones.
If the winner is never corrected, the losing leaf stays live.
