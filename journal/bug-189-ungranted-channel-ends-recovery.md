# Bug 189: an incomplete depot ended the recovery of a tablet with an ungranted channel

**Found by** the third tester model of the operator's tools. The restored tablet answered 404 for its own write.

**Cause.** A session that lacked a channel reported no delivery. The end of the round stood in for one, and ignored that the server was incomplete.

**Fix.** A session that lacks only ungranted channels reports its delivery as any other. The end of a round no longer ends a recovery, except the
first catch-up of a new database. That also closes a remainder of [bug 32](bug-32-recovery-without-documents.md).

**Tests.** `TestIncompleteServerEndsNoRecoveryIfAChannelIsNotGranted`, `TestOnlyUpstreamWithoutAChannelEndsNoRecovery`.

**Cost.** Availability: a restored node waits, and says why, while none of its upstreams holds all of its granted channels. No attempt failed.
