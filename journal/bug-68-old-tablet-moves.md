# Bug 68: a 0.2.0 tablet's move was ignored or invented

**Found by** the tester of mixed fleets.

**How it showed.** Behind upgraded servers, an old tablet's move was lost in a delete conflict, on a wide document, through a foreign depot, or if it only removed a channel. Its deletion beside
a stale leaf with a new channel counted as a move.

**Cause.** Servers infer such a move from the leaves, and each case lacked a piece of evidence.

**Fix** (`internal/residency/unrecorded.go`).

- A depot records the move also in a document that is new to it, and the hub accepts the tablet's attestation without a number for exactly the next move.
- A new leaf with fewer channels is a move.
- A replaced sole leaf with other channels is a move. An upgraded server that overrules such a write always restates, so a carrier cannot pass one off.
- A restatement of the stored move counts as the same register, and only an unmarked new channel prevents a delete conflict.

**Tests.** `testdata/other_writers.txt`. **Cost.** One restatement for each overruled change of a sole leaf.

**Left.** Two cases. A return to a former channel that the tablet has joined with a concurrent edit has the same leaves and entries as a stale edit.
Recording the assigning revision in the register could tell them apart, and was not tried. `TestOldTabletReturnsADocumentBesideAnEdit` is expected to fail. And after a restore of the only hub, a 0.2.0 tablet or depot does not offer its removals back,
so the tablet lacks the order until its next change. No fix for that was tried; `TestRestoreReturnsADocumentToATabletWithoutRemovalOffers` is expected to fail.

Two more cases have scenarios in `testdata/open`. A return to a former channel through another crew's depot is overruled: 0.2.0 attests only a history that has grown, and without
an attestation the hub cannot tell the move from the depot's own claim. And a move that the tablet uploads after it has pulled a hub's concurrent one beats the hub's, because the
register does not say which revision made the hub's move. Recording that was not tried.
