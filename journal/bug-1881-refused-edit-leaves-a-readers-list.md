# Bug 1881: a reader's own refused edit leaves its list

**Found by** a tester model that read the fix of bug 310. That fix caused it, and no release has it.

**How it shows.** A connected tablet without a write grant has 1,000 downloads that its cut-off depot lacks, and an edit of its own whose id sorts after them.
Whenever the depot sends it another order, `refused` can become empty while `refused_count` stays 1, and the edit's state changes from refused to pending.
Without an edit, a reader that had pulled 500 orders before the depot's restart counted 144 of 400 downloads as refused.

**Cause.** A server sends a list of over 256 refusals once, and later only its start. The tablet removed the downloads from that start, so nothing named the edit, and it estimated the count of the rest.

**Fix.** The tablet first completes the list from the earlier one, as it already did for replica reports. Both use `Acknowledgement.CompleteDeferred`.

**Cost.** A tablet's session keeps up to 4,096 entries. Past that limit, or in an unsettled acknowledgement, the rest is still only counted.

**Test.** `TestConnectedReaderAtALaggingDepotKeepsItsOwnEditListed`.

A tester model reviewed `CompleteDeferred`, and ran a reader with 255, 1,000 and 4,094 downloads and up to four edits through a restart and a reconnection of its depot. Every list and count was right.
With 6,000 downloads the counts were right, and the two edits whose ids sort past the limit were not listed.
