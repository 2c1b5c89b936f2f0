# Bug 794: a move that only a tablet has needs a release, even with `*` grants

**Found by** a tester model, with `full_access_after_two_lost_moves.py` and `depot_omits_attestation_of_move.py`.

**How it shows.** A hub moves an order, a tablet edits it, and the servers lose the move. The edit stays in the quarantine until an operator releases it, although the tablet may make that move. Nothing is lost.

**Cause.** A hub's move has a number of `routing.HubStep`, which `Admit` never issued for a tablet, so the push stayed ahead of the server.

**Fix.** A hub copies the final move of a sender that reads and writes `*`. One push may raise the number by 64 moves of a hub, so that a stolen tablet cannot use up the numbers.

**Not extended to other holders.** With a forged hub's number, a holder could outrank the concurrent move that ends its access. Their lost moves still need a release, as `docs/recovery.md` states.

**Tests.** `TestTabletWithAllGrantsUploadsAnEditAfterALostMove` and `TestHubCopiesALostMoveOnlyFromFullAccessAndWithinTheLimit`.
