# Bug 220: from the 64th offline start, every start repeated the feed

**Found by** the tester model of the second fix of [bug 33](bug-33-rollback-with-full-epoch-log.md), which had caused it.

**Symptom.** A reader of a tablet's `_changes` got the whole feed after each start, until the next write.

**Cause.** Each start joined two epochs under a new id, and a feed token names the epoch of the last write.

**Fix.** If one of the two has no writes, it is dropped, and the other keeps its id and its sequences. Only two epochs with writes get a new id, so a token repeats the feed at most once, as before.

**Test.** `TestOfflineStartsWithoutWritesKeepTheEpochOfTheLastWrite`.

**Cost.** None.
