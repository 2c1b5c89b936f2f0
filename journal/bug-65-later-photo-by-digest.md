# Bug 65: a depot downloaded a departed order's later photo

**Found by** the tester model of mixed fleets, with the digest and the length.

**Cause.** A depot whose grant met the document's history got every blob that the document referred to.

**Fix.** A server with on-demand nodes records, for 30 days, the channels in which a document had each attachment when either left. A depot gets only content with such a record.

**Test.** `TestDepotGetsNoContentThatADocumentGainedAfterItsDeparture`.

**Cost.** One key for each attachment and channel at a reassignment or removal. For a departure before the upgrade there is no record: the depot then forwards the edit without the content, which the hub has. A depot of 0.3.0 refuses that edit until it is upgraded.
