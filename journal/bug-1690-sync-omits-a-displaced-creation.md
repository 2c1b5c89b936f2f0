# Bug 1690: a sync succeeds without the creation that its pull has displaced

**Found by** seed 930012103 of the simulation, at dc4ce88c.

**How it shows.** A depot with a continuous link creates an id that a hub also has. `Sync` returns no error, although no hub has the depot's revision yet, which breaks promise 1.
The continuous session uploads it shortly after. The checker reported an unsafe drop on the hub, but no node had dropped anything.

**Cause.** The sync offers the document. The pull then moves that state into a pending record, so the hub's request gets the hub's own state.
The last scan of a sync would offer the record. But a sync skips that scan if a continuous session is sending later local edits, and the record counted as one.

**Fix.** The last scan is skipped only if no pending record follows the scanned feed. That also covers a forwarded record that a later one of its sender replaces during the sync.

**Cost.** A sync on a depot that stores a record meanwhile also waits for the edits up to its last scan.

**Test.** `TestSyncUploadsACreationThatIsDisplacedMeanwhile`. It failed in 40 of 40 runs without the fix.

**Retest.** A tester model could not reach this race on real processes, with or without the fix. It measured the cost once on a depot whose clients wrote faster than its uplink, while records arrived:
successive syncs took 3, 18 and over 60 s, against 1, 3, 6, 15 and 38 s at dc4ce88c. With spare bandwidth, both took under 0.4 s.
