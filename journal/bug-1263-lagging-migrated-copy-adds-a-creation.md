# Bug 1263: a lagging depot's migrated copy adds a creation

**Found by** seed 10087 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md).

**How it shows.** A tablet and the hub keep equal leaves and different digests. The tablet has the hub's move, and then pulls from a depot that has issued the creation of a document of 0.4.0 and lacks that move.

**Cause.** `Pull` keeps a final assignment beside a lagging copy, but exempted every migrated copy, since that need not lag. So the depot's provisional creation joined the tablet's state.

**Fix.** A migrated copy lags if the client's assignments are ahead of it.

**Test.** `TestPullOfALaggingMigratedCopyAddsNoCreation`.
