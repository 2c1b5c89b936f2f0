# Bug 236: one server's missing marker hid a photo that another had

**Found by** the tester model of the photo fixes: with partitioned hubs, behind a depot that was cut off, and through an on-demand depot on a manual link.

**Cause.** The background request for missing content stopped at the first upstream with a marker. A depot answered from its marker and left the request to its own background task, which a manual link does not run.

**Fix.** A continuous link with several upstreams asks all of them every 50 s. That download has its own partial file, so no sync waits behind an unreachable upstream.
A manual on-demand depot asks its upstreams for up to 3 s before it answers from a marker.

**Test.** `TestMarkerOfADepotHidesNoContentOfAnotherUpstream`, `TestReadThroughAManualDepotFindsReturnedContent`.

**Cost.** One more request every 50 s to each upstream, for each missing attachment.
