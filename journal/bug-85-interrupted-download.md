# Bug 85: a failover or a discard failed a concurrent download

**Found by** the tester model of known limits.

**Cause.** A depot and its tablet had the same timeout, and the depot retried the silent hub. A discard restarts the link, which ended its downloads and syncs.

**Fix.** A server leaves a silent upstream after 11 s, and reports that as progress. A download continues on the next link, and so does a sync if the settings are the same.

**Test.** `TestReadOutlastsAFailoverOfItsDepot`, `TestDownloadAndSyncOutlastADiscard`.

**Cost.** A depot with one upstream gives up after 11 s without a byte instead of 20.
