# Bug 794: a move that only a tablet has needs a release, even with `*` grants

**Found by** a tester model, with `full_access_after_two_lost_moves.py` and `depot_omits_attestation_of_move.py`.

**How it shows.** A hub moves an order, a tablet edits it, and the servers lose the move. The edit stays in the quarantine until an operator releases it, although the tablet may make that move. Nothing is lost.

**Cause.** Read, not traced: a hub's move has a number of `routing.HubStep`, which `Admit` never issues for a tablet, so the push stays ahead of the server.

**Open; no code was tried.**

**Test.** `TestTabletWithAllGrantsUploadsAnEditAfterALostMove` is expected to fail.
