# Bug 500: a returning assignment delays an eviction

**Found by** `TestManualTabletEvictsForSpaceOnlyOnAConfirmedReport`, which failed 9 of 32 runs under the race detector, and none of 32 with a third sync.

**Likely cause,** from that result and from reading. The hub's assignment of a pushed creation returns with the next pull. Its merge gives the document a new
sequence on the tablet, which that session's report does not always cover. Nothing is lost: the photo stays.

**Open.** Returning the assignment in the acknowledgement would end this, and save the creation's download. The test now edits an order of the hub,
with its two syncs and its assertions unchanged, and a creation with three. With a read delay of 1 ms the schedule is fixed: two syncs failed 8 of 8 runs for a creation and none for an edit, and three failed none.
So on a real network the third sync is probably the rule. That case is the expected-failure test.
