# Bug 119: an overruled resolution left one leaf with another crew, unlisted

**Found by** the tester model of the core.

**How it showed.** A tablet resolved a conflict for its crew's leaf while the hub deleted that leaf. The only live leaf then named crew-2, was routed to crew-3, and no conflict was listed.

**Cause.** The tablet was no reader any more, so the hub kept the current channels. That case came before the one that opens a delete conflict when the last leaf in them is deleted.

**Fix.** It opens the delete conflict too.

**Test.** The scenario of a resolution for a deleted leaf, in `internal/residency/testdata/deletions.txt`. **Cost.** None.

**Left.** An overruled write that only changes `channels` of the sole leaf still lists no conflict, as documented.
