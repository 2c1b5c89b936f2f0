# Bug 68: a 0.2.0 tablet's move was ignored or invented

**Found by** the tester model of mixed fleets.

**How it showed.** Behind upgraded servers, an old tablet's move was lost in a delete conflict, on a wide document, through a foreign depot, or if it only removed a channel. Its deletion beside
a stale leaf with a new channel counted as a move.

**Cause.** Servers infer such a move from the leaves, and each case lacked a piece of evidence.

**Fix** (`internal/residency/unrecorded.go`).

- A depot records the move also in a document that is new to it, and the hub accepts the tablet's attestation without a number for exactly the next move.
- A new leaf with fewer channels is a move.
- A replaced sole leaf with other channels is a move. An upgraded server that overrules such a write always restates, so a carrier cannot pass one off.
- A restatement of the stored move counts as the same register, and only an unmarked new channel prevents a delete conflict.

- A write that moves a document records its generation and 12 bits of a hash of its id and rank. A new leaf with other channels that descends from this *assigning revision* was written by a holder,
  and so is a move: also to a former channel, and through a foreign depot without an attestation. A leaf that forks before a server's assigning revision is concurrent with it, and loses.

**Tests.** `testdata/other_writers.txt`. **Cost.** One restatement for each overruled change of a sole leaf, and about 10 bytes for a reassigned document.
A depot that has forwarded the assigning revision can move the document to a former channel, as a tablet would.

**Attempts that failed on paper.** The generation alone does not identify the revision. A former crew's next edit would count as a move after a resolution on its branch, and after
a return that no write has recorded. The last two scenarios show both.

**Left.** After a restore of the only hub, a 0.2.0 tablet or depot does not offer its removals back, so the tablet lacks the order until its next change.
`TestRestoreReturnsADocumentToATabletWithoutRemovalOffers` is expected to fail.

A tester model of this fix showed that a return to a former channel was still ignored beside a concurrent deletion, and in a conflict of two current leaves. It now holds in both if a server made the assignment and none has restated it,
because no former holder then has the assigning revision. Taking the winning tombstone for the assigned branch leaked the order when a stale branch had the longer one, so the deletion must be the only leaf.
The return is still ignored there after a tablet's handover, whose author has that revision ([bug 67](bug-67-old-server-moves.md)), and beside a concurrent edit if an earlier release made the assignment.
The scenario `old_tablet_return_after_handover` is expected to fail.
