# Bug 732: paths that precede the first replicator stay abbreviated

**Found** in the design of [abbreviated ancestors](abbreviated-ancestors.md).

**How it shows.** A stock peer holds an older revision, and gets a later one from a tablet whose path ends after the parent. It shows both as a conflict.

**Cause.** A tablet got whole ids only once the fleet had a stock peer, and never requested the earlier ones.

**Fix.** A tablet runs the pass of [bug 126](bug-126-gaps-in-paths-after-upgrade.md) once, when it or its server first needs whole ids. A merge replaces each abbreviated ancestor by the id that has its fingerprint.
The prototype, commit 3280ef2c, had these faults:

| Fault | Now |
|---|---|
| It expanded only a leaf that the server had too, and no wide document | Any incoming path serves every leaf of a narrow document, such as an own edit, and its own leaf in a wide one |
| A server that had not heard of the stock peer abbreviated again, after the only pass | The tablet itself needs whole ids from then on |
| A depot without the tablet's channels used up the pass | The pass waits for a complete server that holds them |
| Its requests competed with the catch-up | They follow the end of the feed |

**Cost.** A tablet has 3,000 orders with 10 ids each, pulls 1,000 changed ones and uploads 50, at 1 Mbit/s and 300 ms, in simulated time. One run each.

| | Changes merged, s | Uploads acknowledged, s | Sync ends, s | KB |
|---|---|---|---|---|
| No stock peer | 0.52 | 0.66 | 0.66 | 30 |
| The sync after the first stock peer | 0.52 | 0.66 | 6.92 | 606 |
| The next sync, in both cases | | 0.61 | 0.61 | 2 |

The cost grows with the paths, up to `revs_limit`. Every tablet pays it once, so one storm can have all of it. A tablet reports that it has caught up only after the pass.

**Left.** A stock peer that pulls from a tablet before that pass gets the short path, and so does one of a server to which the tablet has carried it. A connected tablet starts the pass in its next session.

| Other option | Why not |
|---|---|
| Withhold such documents from replicators until their paths are whole | A stock peer of an offline tablet would get almost nothing |
| Never abbreviate | It is the only complete fix. Every catch-up takes 189 KB instead of 153 |

**Tests.** `TestFirstStockPeerGetsTheWholePathFromATabletThatHasSyncedSince`, the three `TestWholePaths` tests, and `TestFirstSyncAbbreviatesTheTombstonesOfAWideDocument`.
`TestFirstStockPeerGetsTheWholePathFromATabletThatHasNotSyncedSince` is expected to fail.

**A tester model** ran the pass on real processes with changes in the feed, a killed hub, a killed tablet, and after a session with a depot that lacks the channel. Every path became whole, the tablet caught up, and neither the next sync nor a restart repeated the pass.
