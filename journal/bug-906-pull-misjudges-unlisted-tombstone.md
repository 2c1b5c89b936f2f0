# Bug 906: a pull misjudged a tombstone that came without its feed row

**Found by** a tester model, with `pull_hides_delete_conflict.py`. The second symptom was found while fixing it.

**Symptom.** A deletion between `_changes` and `_bulk_get` left the order live, with no delete conflict. A resolution's tombstone that a later pull retried opened a false one.

**Cause.** Only the feed's row told whether the source had a live leaf. A retry offered the tombstone as the document's only leaf.

**Fix.** For a retried or unlisted tombstone, `judgeTombstones` reads the source's winner. Without a live one it is a deletion; otherwise it is offered beside that winner.

**Cost.** One more `_bulk_get` for a batch of retried tombstones.

**Tests.** `TestPullListsADeletionThatItsFeedRowLacks`, `TestRetriedTombstoneOfAResolutionIsNoDeletion`.
