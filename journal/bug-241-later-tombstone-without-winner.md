# Bug 241: a pull from CouchDB deleted a live order

**Found by** the tester model of the APIs. A device pushed a resolved conflict to CouchDB between a pull's `_changes` and its `_bulk_get`. The order read as deleted, and had a false delete conflict after the next pull.

**Cause.** `latest=true` returned the tombstone of the listed leaf, but not the new branch. Only a pull with a selector checked the source's winner.

**Fix.** A pull also checks it for any tombstone other than the requested revision. The feed lists the document again, with both leaves.

**Test.** `TestPullCopiesNoLaterTombstoneWithoutItsWinner`.

**Cost.** One more `_bulk_get` for such a batch.

The first version checked the whole batch once any document had a later tombstone, and so withheld the listed tombstone of another document for good.
`TestLaterTombstoneWithholdsNoneOfAnotherDocument` shows that.
