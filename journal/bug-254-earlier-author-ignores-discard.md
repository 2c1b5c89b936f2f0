# Bug 254: a tablet that once edited an order does not follow a discard

**Found by** the tester of recorded histories. The tablet's own edit was on both hubs. It kept another node's edit that its depot had discarded, and got no later revision.

**Cause.** Only a state without an own edit follows a discard, and that flag never returns.

**Left open.** No code was tried. The tablet would have to know which dots are its own, and the header records only that some are. Setting the flag again once the
depot returns the state would let an author's refused edit go without its export. The document is listed under `set_aside`, and a discard on the tablet ends it.

**Test.** `TestEarlierAuthorFollowsADiscard` is expected to fail.

The fix of bug 255 added a case: a tablet that only downloaded a refused move into a channel that its depot does not hold. It cannot tell that from a forwarded edit, so it keeps the state.
