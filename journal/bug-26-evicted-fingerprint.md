# Bug 26: an evicted fingerprint revived a deleted order

**Found by** the earlier measurements in [fingerprints.md](fingerprints.md), and reproduced by the tester model of the known limits. A tablet and a hub made the
identical edit. The hub edited past `revs_limit` and deleted the order, and the returning tablet revived it.

**Cause.** All documents of a database shared 16 MiB of fingerprints, evicted by age. 40,000 hot documents fill that in four hours.

**Fix.** A server has no shared budget by default. Each document keeps its 256 most recently extended blocks of 64 generations. Deleting the block 256 before a
new one would be simpler, but a merge skips generations, which would leave blocks behind, and one inflated generation would erase the trunk's.
A tablet keeps its budget, and so does a server with an explicit `fingerprint_mib`. The original reproduction sets 0.25 MiB, so it still shows the eviction
that this setting asks for; it passes without the setting. The tester model of the fix showed that evicting from the largest documents first would pass it too.
That order was not adopted: under a cap it lets old, small documents displace the recent ids of hot ones for good.

A failed read of a page also counted as "no fingerprint" (part of bug 36). It now fails the write, `_revs_diff` and `latest=true`.

**Tests.** `TestBusyDocumentsDoNotEvictFingerprintsOfAnother`, `TestDocumentKeepsItsLatestFingerprints`, `TestUnreadableFingerprintIsNotAbsent`.

**Cost.** Up to 140 KB for each branch of a hot document. By calculation, 40,000 documents at 300 edits a day take 2.1 GB after three weeks, and level off at 5.6 GB.
Past generation 16,384, every 64th edit scans the document's pages.

**Fingerprints that no hub had.** The tester model who checks histories let a cut-off depot prune the identical edit, hand the order over and drop it, which deleted the only fingerprint.
A hub with a replaced disk had none either ([bug 103](bug-103-rebuild-discards-fingerprints.md)). A hub now refuses a server's transfer if a new leaf's path starts at an id that it does not know,
and requests it again with the sender's fingerprints. They also discard a leaf that the hub already holds. The sender cannot decide this: a sketch does not show the receiver's leaves.
Keeping the fingerprints with the eviction marker was rejected on paper: a node without a state cannot tell the hub that a dot is superseded.
Tests: `TestHubGetsTheFingerprintsOfAnotherServer`, `TestSendersFingerprintDiscardsALocalLeaf`.
Cost: a capability. Such a document travels twice, with up to 2 MiB of fingerprints. By calculation a replaced hub fetches up to 6 GB more for 40,000 hot documents; that was not timed.

The tester model of that fix showed that no hub asked at a `revs_limit` of 1: `TestHubGetsFingerprintsAtARevsLimitOfOne`.

**Fingerprints of tablets.** Hubs and depots now ask their tablets too. That trusts a tablet no more than before, since a path makes the same claim. A fingerprint of the stored winner also relates two states, so that the routing rules see no second creation.
The first version refused every such transfer, and `TestContentThatIsReplacedFasterThanItTransfersAdvances` failed: a large state crossed a slow link twice. A tablet's transfer of over 32 KiB is therefore merged first, and its fingerprints follow.
Tests: `TestHubGetsTheFingerprintsOfATablet`, `TestHubGetsTheFingerprintsOfATabletsLargeDocument`. Cost: one more round trip for a catch-up that brings over `revs_limit` new edits of a document.

**A state that a tablet has carried.** The depot that has the fingerprints then has nothing to upload. A hub now flags each document in which it has met a gap, and its removal tells that to a server that may write the document.
One with own edits and fingerprints hides it and raises an entry of the version vector. No removal covers it until it has uploaded, and each server that sees the entry rise asks for the fingerprints, so both hubs have them before the drop.
Requesting the document from each server was rejected on paper: the depot drops it in its first round trip. Test: `TestDepotUploadsTheFingerprintsOfACarriedStateBeforeItDropsIt`.
With real processes and two hubs, 6 of 6 orders had the false conflict before, and none after, on either hub. Cost: a flag in format 4, and for such a drop one more upload and two entries.

**Two depots and one removal.** The tester model of that fix showed that both raised the same entries, so the first upload made the removal cover the second depot, which dropped its fingerprints.
The entry's name now includes a checksum of the fingerprints, and a server asks for them whenever a state with an offer has an auxiliary entry that it lacks.
Test: `TestEachDepotUploadsItsFingerprintsForOneRemoval`. Cost: an entry for each depot, and one more round trip for a later reassignment of such a document.

**A carrier of 0.3.0.** The tester model of the depots' offers found that the conflict outlasted the depot's sync if a 0.3.0 tablet carried the pruned state and the order was then reassigned.
The hub looked for a gap only if the sender could send fingerprints. It now flags the gap for every sender. Test: `TestDepotUploadsTheFingerprintsOfAStateThatAnEarlierReleaseHasCarried`.
Cost: the same lookup and upload as for a current sender.

**Left.** After 16,384 later edits the fingerprint is gone: `TestIdenticalEditIsRecognizedAfterAnyNumberOfEdits` is expected to fail. No bounded record can do better. The two copies share only
their id, and a node that has forgotten it cannot tell it from a real offline edit, which it must keep. The same holds for the ids that a tablet has evicted. Those that only nodes of 0.3.0 or earlier have pruned reach no hub.

While the depot of a carried state still holds the document, only it has the fingerprints. The conflict then lasts until its next sync, or for good if it loses its disk first:
`TestHubGetsTheFingerprintsOfAStateThatATabletHasCarried` is expected to fail.

**In 0.5.0,** [ids outrank counters](ids-outrank-counters.md), which closes what was left.
