# Bug 120: more than 256 refusals on a depot stopped all drops behind it

**Found by** the tester model of the core.

**Cause.** A watermark needed the whole list of refusals in the same acknowledgement, and at most 256 of them.

**Fix.** A node remembers the long list that its server sends once, and keeps any number of exclusions. A report that would exceed 256 names only the documents that the client may read or write.

**Test.** `TestManyRefusalsOnADepotStopNoOtherDropOrEviction`.

**Cost.** Beyond 256 refusals, one read for each of them in each report.

**Second fix.** 90d3ebe had left the filter out, so tablets still evicted nothing. It is back, and with a new capability a report lists up to 4,096 documents, damaged ones too:
`TestManyDamagedDocumentsOnAHubStopNoOtherEviction`.

That test took 110 s, because each failed fetch retried all 300 that waited for the same file. It now starts only the next, and a sender's report of damage ends the attempts of that round: 4 s.

**Third fix.** A depot now filters a list of any length, and repeats that only after a change: `TestThousandsOfRefusalsOnADepotStopNoEviction`.
The first test also failed once in about 40 runs. The depot's session was then a resumed one, which gets a long list in ranges, and the watermark ignored those. It now accumulates them
(`TestReplicasAdvanceOnRefusalsThatArriveInRanges`), and a resumed session that has lasted a minute carries a long report.

**Left.** A client gets no report if it may access 4,096 excluded documents, or 256 under 0.3.0, and none does while a hub has 4,096 damaged ones. Each acknowledgement repeats the list,
so a higher limit would need a new message. `TestThousandsOfReadableRefusalsStopNoEviction` is expected to fail.

**A later attempt** raised the limit to a million. That test then passes, with 59 KB of ids in each acknowledgement. It was not kept: a hub with a million damaged documents would send
megabytes with each one, and long ids would exceed the largest message and end the sync. The limit only keeps data.
