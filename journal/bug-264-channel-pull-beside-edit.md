# Bug 264: a filtered pull invented a delete conflict beside a local edit

**Found by** the tester model of the APIs. CouchDB resolved a conflict in favour of another crew's leaf, while Coppice had edited the losing one. A pull of the loser's channel listed a delete conflict.

**Cause.** The tombstone was copied because a live leaf remained. Its parent was that leaf's ancestor, so it counted as a deletion.

**Fix.** Such a leaf does not release the tombstone, unless the source's winner is known here.

**Test.** `TestSelectorPullsNoTombstoneBesideAnEditOfItsParent`.

**Cost.** The tombstone arrives only with a pull that passes the winner.
