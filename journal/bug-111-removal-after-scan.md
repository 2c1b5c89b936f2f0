# Bug 111: after a restore, a tablet lacked an order that was reassigned during its sync

**Found by** the tester model of the core.

**How it showed.** An order moved between the hub's scan and its answer to the tablet's request. The only hub was then restored to before the move. The tablet never got the order back, and was `caught_up`.

**Cause.** A checkpoint is valid if the source still has its high watermark, which only pages raised. The removal reported a later change.

**Fix.** A removal carries its sequence, in flag bits that every release ignores, and raises the high watermark.

**Test.** `TestRestoreReturnsADocumentThatWasReassignedDuringASync`.

**Cost.** 1 to 5 bytes per removal.

**Left.** A server of 0.3.0 or earlier sends no sequence.
