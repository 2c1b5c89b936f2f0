# Bug 120: more than 256 refusals on a depot stopped all drops behind it

**Found by** the tester of the core.

**Cause.** A watermark needed the whole list of refusals in the same acknowledgement, and at most 256 of them.

**Fix.** A node remembers the long list that its server sends once, and keeps any number of exclusions. A report that would exceed 256 names only the documents that the client may read or write.

**Test.** `TestManyRefusalsOnADepotStopNoOtherDropOrEviction`.

**Cost.** Beyond 256 refusals, one read for each of them in each report.

**Second fix.** 90d3ebe had left the filter out, so tablets still evicted nothing. It is back, and with a new capability a report lists up to 4,096 documents, damaged ones too:
`TestManyDamagedDocumentsOnAHubStopNoOtherEviction`.

**Left.** With 4,096 exclusions a client gets no report: `TestThousandsOfRefusalsOnADepotStopNoEviction` is expected to fail. For 0.3.0 and in a resumed session, 256 accessible ones suffice.
