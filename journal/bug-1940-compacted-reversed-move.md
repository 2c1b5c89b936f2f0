# Bug 1940: a copied conflict goes to the loser's crew after a compacted move and its reversal

**Found by** random histories against the fix of [bug 1635](bug-1635-migration-follows-a-losing-leaf.md), in 2 of 800 orders. A tester model repeated it with CouchDB and no fault.
Between two copies, CouchDB moves an order to another crew and back, gets that crew's losing edit, and compacts the revision of the first move.

**How it shows.** Only the other crew reads the order. The conflict is listed. Without the compaction, or without the losing edit, the order stays with its crew.

**Cause.** The source lacks the body of the common ancestor. The loser forks after the stored assignment and names a new channel, so it counts as a move.

**Open.** The source gives the same answers if the winner has only edited the order and the loser is a reassignment, which must hold. Preferring the winner would lose that more common one.

**Test.** `TestCopiedWinnerHoldsAfterACompactedMoveAndItsReversal`, which is expected to fail.
