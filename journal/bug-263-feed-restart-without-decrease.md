# Bug 263: the Go feed restarted without a decrease of `Sequence`

**Found by** the tester model of the APIs. After a restore, every remaining document changed before the app read the feed. Its view kept a lost document.

**Cause.** A decrease is the only sign of a restart, and the first entry was already past the app's sequence.

**Fix.** That change gets the sequence 0, from which a later call lists everything.

**Test.** `TestRestartedFeedBeginsWithALowerSequence`.

**Cost.** An app that stops right there gets the change twice.
