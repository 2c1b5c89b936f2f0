# Bug 770: an automatic merge undid a stock client's resolution

**Found** by a tester model. PouchDB's user deletes one leaf of a conflict, and syncs after a server has merged both. The rejected value stayed in the only live leaf, and no conflict was listed.

**Cause.** The client's tombstone becomes a sibling of the merge or of its tombstone, and nothing looked at a document with one live leaf.

**Fix.** An unmarked tombstone on a parent of an automatic merge is a *rejection*, unless it deleted the document. A server writes the manual merge that `_resolve` would have written:
a child of the surviving parent with that content, whose further parent is the rejection. The existing rules then merge it with later edits, or keep a conflict. Its id does not depend on the winner, so servers agree.
A durable marker schedules the document, which is no listed conflict, again after a restart.

| Option | Verdict, by reasoning unless stated |
|---|---|
| Undo the rejected changes directly in the winner | Servers with different winners write different revisions, and a conflict with a later edit needs a second mechanism |
| A live child of the tombstone, with the kept content | Its base is the rejected leaf, so it brings back a kept value that a later edit has reverted |
| One of several survivors as the content | It undoes a change that the rejected leaf shares with another survivor. So all survivors are merged |
| An earlier resolution of the rejected leaf counts as a survivor | Built first. A test showed that the second of two opposite rejections was then ignored |

**Cost.** Servers retain the attachments that an automatic merge removes. A hub that lacks one all the same leaves it out of the resolution. It never takes the content of another document by its SHA-256.
The resolution's members are in canonical order.

**Left.** A client may edit a merged leaf and then delete that edit. So does one that has pulled the merge and prefers it, and the tree is the same. The leaves in its `_revs_diff` differ only if it pushes before it pulls.
Run with two PouchDB 9.0.0 devices and a hub: one deleted its edit and then pulled the merge, and the other pulled it and then deleted the edit. Both had the same three leaves, with equal paths and bodies.
So no server can be right for both.

| Option | Why it was not built |
|---|---|
| Take the tombstone for a rejection if the offer lacks the merge | A live sync pulls and pushes at once, so the content would depend on a race. It also needs a further kind of mark |
| List a conflict in both histories | The second is PouchDB's ordinary resolution. Its user would get the resolved conflict back, and an application that keeps the winner could then discard merged values |
| Allow rejections beside a presumed mark ([bug 1086](bug-1086-relayed-deletion-is-overridden.md)) | That tombstone may be the last of a relayed deletion, whose others would become rejections, as in bug 1082 |

**Tests.** `TestStockResolutionPrevailsOverAConcurrentAutomaticMerge`, `TestRejectionsKeepEveryOtherParentOfOneOrTwoMerges`, `TestRejectionAfterAnAutomaticMergeRestoresTheKeptLeaf`.
`TestRejectionOfAnEditedLeafPrevailsOverAConcurrentAutomaticMerge` is expected to fail.
Also run once on processes: the merge and the rejection on each pair of two hubs and a depot, for either leaf. All 18 documents ended with the kept content, also on a tablet.
