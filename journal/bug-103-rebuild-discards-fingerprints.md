# Bug 103: a rebuild discarded the fingerprints of intact documents

**Found.** The tester model of the operator's tools. After a repair of the only hub, a stock client's pruned revision revived a deleted order.

**Cause.** A fingerprint is wrong for a document that reverts, so the rebuild dropped them all.

**Fix.** It keeps the pages of each document that is held and not listed as damaged. If a loss may have left no trace, the document's record must also
be later than the page.

**Tests.** `TestRebuildKeepsTheFingerprintsOfIntactDocuments`.

**Cost.** One lookup for each page in a rebuild.

A hub with a replaced disk gets the fingerprints from its peer; see [bug 26](bug-26-evicted-fingerprint.md).
If a depot without them refills it first, the peer's equal state is never transferred. The conflict then lasts until the hubs sync, or for good if the peer loses its disk too:
`TestReplacedHubGetsItsPeersFingerprintsAfterADepotHasRefilledIt` is expected to fail.

**In 0.5.0,** [ids outrank counters](ids-outrank-counters.md), which closes what was left.
