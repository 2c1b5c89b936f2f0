# Bug 238: a reassigned order stayed visible after a successful sync

**Found by** the tester model of the APIs. A tablet on a manual link edited an order offline, and a hub reassigned it. In 10 of 10 runs the tablet still showed it after the sync that uploaded the edit.

**Cause.** The removal in that sync's pull did not cover the edit yet, and the pull had ended when the server merged it.

**Fix.** If a pushed document has several leaves or a former channel, and is outside the client's channels, the acknowledgement sets the flag of bug 125, and the sync runs a second session.

The first version required several leaves, and the next tester model of the APIs showed that a tablet's own handover stayed visible.

**Tests.** `TestSyncThatUploadsAnEditHidesTheReassignedDocument`, `TestSyncThatUploadsAHandoverHidesTheDocument`.

**Cost.** One more connection in such a sync. Servers and tablets of 0.3.0 or earlier need a second sync, as before.
