# Bug 770: an automatic merge undoes a stock client's resolution

**Found** by a tester model. PouchDB's user deletes one leaf of a conflict, and syncs after a server has merged both. The rejected value stays in the only live leaf, and no conflict is listed.

**Cause.** The client's tombstone becomes a sibling of the merge's tombstone, and nothing looks at a document with one live leaf.

**Open; no code was tried.** The likely fix merges the surviving parent's content into the winner, with the automatic merge as the base, and extends the client's tombstone to mark that as done.
It needs the attachments of the survivor that the rejected side has removed, which a server may have freed, and a rule for several survivors.

**Test.** `TestStockResolutionPrevailsOverAConcurrentAutomaticMerge` is expected to fail.
