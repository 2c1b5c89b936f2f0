# Bug 285: a shared grant of its creator opens an order to other writers

**Found by** the tester model of the fix of bug 261, which caused it.

**Symptom.** A crew that shared only a bulletin channel with the creator added a conflicting revision to the order. It could not read the order.

**Cause.** A hub makes a creator that has handed its order over offline a former holder, by adding the first of its channels to the history. Other crews may have that channel too.

The deletion or handover of a migrated order made the same guess, and could publish a deleted order in the shared channel.

**Fix.** The guess no longer enters the history. A reserved version vector entry records it with the credential's name, and it counts for that name alone, while a present or former grant has the channel.
A holder that reads and writes only one channel still adopts it. The first version excepted creators, and its tester model showed that a depot of 0.3.0 then refused their edits,
and that the new crew could not return the order.

An earlier version refused the creator's correction through its depot, whose transfer names no author. Further entries list the holder's channels, and a revision that names one, and shares any id with the document, adopts it.

**Tests.** `TestCrewReturnsAnOrderToItsFormerHolder`, `TestReaderOverwritesNoOrderOfACreatorWithASharedGrant`,
`TestSharedGrantOfACreatorOpensNoOrder`, `TestHolderWithASharedGrantOpensTheOrderToNoOtherCrew`, `TestHolderWithASharedGrantPublishesNoMigratedTombstoneInIt`.

**Cost.** Two to nine version vector entries for each such holder, which an export omits. If a holder with several channels moves a migrated, deleted order to a channel that it may not write, only administrators see it.
Until a revision names the channel of a holder with several, that channel is new to the order: a depot of 0.3.0 refuses the holder, so does any server under another credential name,
and a return of the order needs that channel's write grant.
