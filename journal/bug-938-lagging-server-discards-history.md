# Bug 938: a server that had missed a reassignment discarded the new crew's history

**Found** by a tester model (`failover_loses_history_records.py`). A tablet edited a newly assigned order and failed over to a hub that lacked the move. Its edits arrived, but their rows and authors never did.

**Cause.** The hub ignored records that its stale state did not let the sender write, and still answered them. The tablet then deleted them.

**Fix.** A server withholds such a record under a key of its own, with the sender's identity. No reader or peer gets it, and it expires like any other.
When the document or a credential changes, the server applies the same write rule with the sender's present rights, and admits what passes. A Bloom filter of ids keeps that off other commits.

**Rejected by reasoning.** Accepting the records of any sender with a pending push would let an outsider add rows. Keeping them on the tablet would not cover a depot, which acknowledges a push that it only forwards.

**Cost.** Records that are never admitted take space for `history_days`.

**Left.** A release from the quarantine gives the sender no rights, so its records stay withheld. Until they are admitted, only one server has them.

**Test.** `TestHubThatHasMissedAReassignmentKeepsTheHistoryOfTheNewCrew`.
