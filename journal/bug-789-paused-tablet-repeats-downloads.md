# Bug 789: a tablet with paused attachments downloads its waiting orders repeatedly

**Found by** a tester model, with `paused_tablet_downloads_its_orders_repeatedly.py`.

**How it shows.** 3,000 unchanged orders with photos are sent 8 or more times in the first minute, and then about once a minute.

**Cause.** `failDownload` discards the staged state, and `startRound` exempts only documents that wait for space.

**Fix.** The rounds of a session omit the documents that wait for the end of a pause, because that end starts a new session. The script's hub sends 3,001 documents in a minute instead of 36,781.
The same held for uploads: a hub requested the paused tablet's documents in every round. It now does so every ten minutes, because their content can also arrive from another node.

**A wrong first version** omitted every document with that code. A resumed session continues an old round, so on short connections nothing would have retried them after the pause.
A session now omits only those that it has deferred itself, unless its own node is paused.

**Left.** Each new session still requests them once. The checkpoint has no digest for them, so only the reply shows that a session with another server has delivered one.

**Tests.** `TestPausedTabletDownloadsEachWaitingDocumentOnce`, `TestPausedTabletUploadsEachWaitingDocumentOnce` and `TestDocumentsArriveOnShortConnectionsAfterAPause`.

**A tester model** reassigned and deleted waiting orders, removed their photos, and resumed on connections of 40 KB, with tablets of main, 7d896ef and 5c3bcd0d. Each caught up within 2 s. A paused sharded hub caught up too.
