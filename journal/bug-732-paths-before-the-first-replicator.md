# Bug 732: paths that precede the first replicator stay abbreviated

**Found** in the design of [abbreviated ancestors](abbreviated-ancestors.md).

**How it shows.** A stock peer holds an older revision, and gets a later one from a tablet whose path ends after the parent. It shows both as a conflict.

**Cause.** A tablet gets whole ids only once the fleet has a stock peer, and never requests the earlier ones.

**Tried,** in commit 3280ef2c. A tablet runs the pass of [bug 126](bug-126-gaps-in-paths-after-upgrade.md) once, when it or its server first needs whole ids, and a join replaces abbreviations.
The bug's test passes. The prototype omits wide documents, and short paths that a tablet has carried to a server.

| A sync without changes: 3,000 orders with 10 ids each, at 1 Mbit/s and 300 ms, in simulated time | Seconds |
|---|---|
| Without the pass | 0.6 |
| With it, receiving 523 KB | 6.7 |

A whole catch-up takes about 153 KB, and the cost grows with the paths, up to `revs_limit`. One replicator's first request to a hub would add that to the next catch-up of every tablet, so to one storm. It was not landed.

| Other option | Why not |
|---|---|
| Run the pass only on a tablet that has a stock peer itself | The test would pass, but the bug would stay: that peer's first pull precedes the pass, and it never fetches a revision again |
| Withhold such documents from replicators until their paths are whole | A stock peer of an offline tablet would get almost nothing |
| Never abbreviate | It is the only complete fix. A catch-up takes 189 KB instead of 153 |

**Test.** `TestFirstStockPeerGetsTheWholePathFromATabletThatHasSyncedSince` is expected to fail.
