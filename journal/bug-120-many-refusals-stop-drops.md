# Bug 120: more than 256 refusals on a depot stopped all drops behind it

**Found by** the tester of the core.

**Cause.** A watermark needed the whole list of refusals in the same acknowledgement, and at most 256 of them.

**Fix.** A node remembers the long list that its server sends once, and keeps any number of exclusions. A report that would exceed 256 names only the documents that the client may read or write.

**Test.** `TestManyRefusalsOnADepotStopNoOtherDropOrEviction`.

**Cost.** Beyond 256 refusals, one read for each of them in each report.

**Left.** A client gets no report, and so does not evict, if it may access 256 of the refused documents, or if there are more than 4,096.
