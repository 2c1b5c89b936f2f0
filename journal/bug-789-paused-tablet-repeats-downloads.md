# Bug 789: a tablet with paused attachments downloads its waiting orders repeatedly

**Found by** a tester model, with `paused_tablet_downloads_its_orders_repeatedly.py`.

**How it shows.** 3,000 unchanged orders with photos are sent 8 or more times in the first minute, and then about once a minute.

**Cause.** `failDownload` discards the staged state, and `startRound` exempts only documents that wait for space.

**Open; no code was tried.**

**Test.** `TestPausedTabletDownloadsEachWaitingDocumentOnce` is expected to fail.
