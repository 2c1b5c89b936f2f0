# Bug 757: a filtered reader's translation outlived the second copy

A translation for a filtered reader waited until any second hub held the scanned feed (`feed-positions.md`). Its high watermark could precede that hub's entry for the hiding change,
so it stayed valid if the hub was rolled back to between the two. With three hubs, the second copy could also be on another hub than the translation's.

**Fix.** A translation waits for the acknowledgement of its own peer, and its high watermark covers the sequence at which that peer had stored the feed.
Hubs now report that sequence to each other, in the field that depots already got. A rollback to before it restarts the feed, and a restart does not. The token's format is unchanged.

**Rejected.** A translation could hold only in the peer's current epoch. Each restart of a peer would then make idle readers repeat their feeds.

**Tests.** `TestFilteredTranslationEndsWithThePeersCopyOfTheHidingChange` is at the level of the token, because a later translation closes the window between real hubs.
`TestFilteredPositionHoldsOnEachIdlePeerAndAfterItsRestart` checks that three hubs repeat nothing.

**Cost.** A filtered reader gets no translation for a peer of 0.4.0, and no newer one for a peer that refuses a document or has a damaged one.
