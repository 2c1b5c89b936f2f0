# Bug 239: a delayed Hello withdrew a current replica report

**Found by** the simulation, with seed 130008202.

**Symptom.** After a hub was killed and restarted within a round trip, its peer confirmed no removal until its own next write. A depot kept a hidden order.

**Cause.** The Hello of the killed process arrived after that of its successor. Any other epoch of the same name counted as a replacement, and ended the
successor's report. An idle session sends no further acknowledgement.

**Fix.** An epoch that a session's server lists in its own history replaces nothing. A restored or copied disk always starts a new epoch, so it still does.

**Rejected.** Ending the withdrawn sessions would make two clones of one hub disconnect each other without end.

**Test.** `TestOnlyAnUnknownEpochWithdrawsReplicas`. **Cost.** None.
