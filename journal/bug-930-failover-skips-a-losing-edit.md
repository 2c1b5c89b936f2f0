# Bug 930: a feed reader skipped an edit that a lost winner had hidden

**Found** by a tester model (`failover_skips_change.py`). A reader with the default `style=main_only` read a hub on which a peer's edit had lost to a branch that the peer lacked.
That hub was lost. On the peer the edit was the winner, but the reader's translated position was past it.

**Cause.** Only filters made a translation wait for the peer's acknowledgement (`feed-positions.md`). A winner hides a state just as a filter does.

**Fix.** A translation waits unless the rows list every leaf and no body, as a replicator's do.

**Cost.** After a failover under load, an unfiltered reader repeats as much as a filtered one.

**Test.** `TestFeedAfterAFailoverListsAnEditThatALostWinnerHadHidden`.
