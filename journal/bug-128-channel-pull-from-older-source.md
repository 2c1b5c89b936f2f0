# Bug 128: a `channels` pull from an older source copied reassigned documents

**Found by** the tester model of the fixes of sync, as the rest of bug 57, whose fix was on the sender.

**Fix.** An ad hoc pull of channels announces itself as a subscriber. A server of any release then sends removals in place of departed documents, and the client ignores them.

**Test.** `TestFilteredPullFromARelease` in `test/upgrade`.

**Cost.** A few bytes for each departed document.
