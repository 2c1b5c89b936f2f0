# Bug 32: a recovery ended without some documents or channels

**Found.** The tester model of the limits, with a paused and with a damaged photo, and the tester model of the operator's tools, with an upstream that lacks a
channel. The node denied its own write, or accepted one on a superseded revision.

**Cause.** Deferred documents did not hold back the completion. An upstream with some of the channels counted as complete if no better one had
answered.

**Fix.** Before a recovery ends, the settings store the deferred documents that are absent or may be out of date, by source. They answer 503, also for
a write, until that source no longer defers them or the operator overrides. A partial upstream ends a recovery only if the other channels are not granted
([bug 189](bug-189-ungranted-channel-ends-recovery.md)).

**Attempts.** Staying in the recovery would let one lost photo stop a whole depot.

**Tests.** `TestDeferredDocumentsStayRefusedAfterARecovery`, `TestPartialUpstreamEndsNoRecoveryWhileAnotherIsUnreachable`, and `startup.txt` of the
readiness machine.

**Cost.** Availability. While such a document is missing, a server and a tablet that lost data refuse listings, queries and the normal `_changes`
feed. A new node whose reachable upstreams lack a channel waits for the others.

**Second fix.** A tablet with an empty disk counts as new, and completes from such a server. The server's `Hello` now has the hashes of up to 1,024 unrecovered ids, at 8 bytes each,
and that tablet refuses their absence until a server has delivered them (`TestEmptyTabletDeniesNoDocumentBehindAnIncompleteServer`).

**Left.** Its listings lack them (`TestEmptyTabletRefusesListingsBehindAnIncompleteServer`): the server does not know their channels, so refusing would break each new tablet for one lost photo.

**Third fix.** The tester model of the hashes found that they come only in the `Hello`, so a connected tablet answered 503 for other crews' ids until its next session.
While it refuses any, such a tablet now pulls in a second session, after 10 s at first and every two minutes at last (`TestConnectedTabletLearnsThatItsServerHasRecovered`). Ending the sessions on
the server was rejected, since that would interrupt every tablet for the few that started empty. A server that is a copy, or lacks over 1,024 documents, sends one hash that stands for
every id (`TestEmptyTabletDeniesNoDocumentThatItsServerCannotList`), so the tablet then answers 503 for each absent id.

**Fourth fix.** The server notes the channel history of each transfer that it could not merge, and stores it with the unrecovered document. If one may be in a tablet's channels, or
its channels are unknown, the `Hello` has a further reserved hash, and the tablet refuses listings. Other crews' tablets are not affected, and the wire format is unchanged.
Announcing only the hashes of the tablet's own channels would need no reserved value, but a tablet that subscribes to another channel later would deny those ids again.
