# A more realistic storm

## The problem

The storm favoured two kinds of optimization that a fleet would not profit from. A whole crew returned from one checkpoint, so a hub computed the same pull ten times.
And a benchmark's hubs held all their data in memory. The existing scenarios stay, for comparison.

## Different checkpoints

| Option | Outcome |
|---|---|
| Tablets sync at different times, but all edits still fork from the base revision | Not built. A sync also pushes, so offline edits must follow it. Every document that a tablet edits, and so every hot one, would have to stay unchanged until the last tablet left |
| **A tablet's branch forks from the server's revision of its period** (`Branch.ForkDepth`) | Chosen: `staggered` |

A tablet can now extend the server's last revision, which is then no leaf. The checker accepts its absence only if the replica holds such a descendant, and reports a false conflict if it holds both.
Without `staggered`, a hash over the edits' ids, generations and bodies is the same before and after this change, for the default, `rewrite`, `aged` and `oversized` workloads.

## A small cache

The first guess, that `storage.cache_mib` suffices, was wrong on reading the code. A crew fits a hub's memtable of 128 MiB, so `small-cache` also restarts the hubs.
Pebble's cache size is also the setting plus two memtables, and blocks use what the memtables leave. So the document cache (256 KiB) is exceeded and the block cache starts empty,
but only a fleet with more than about 256 MiB of blocks evicts any. No such run was made. A strict limit on a small fleet needs a setting for the memtable size, which the product lacks.

## Against 0.4.0 on an idle machine

Three alternating runs of `storm -scenario checkpoint+uniform -tablets 60 -rate 20`, each with its own tree's benchmark, all verified:

| Commit | KB | Hub CPU, ms | Tablet CPU, ms | p99, ms |
|---|---|---|---|---|
| 7d896ef | 227.5, 227.7, 227.8 | 34.3, 30.0, 29.0 | 188, 164, 150 | 177, 133, 137 |
| c30fbc4e | 228.2, 228.2, 227.9 | 30.0, 31.7, 31.7 | 160, 166, 167 | 135, 145, 141 |

## Bytes

KB per catch-up, both directions with TLS. "Current" is commit e47f13fe. Single runs, each verified with no violation, of:

```sh
bench storm -binary COPPICE -tablets 10 -hub-cores 0 -rate 5 -scenario SCENARIO+uniform
```

The machine had a load average of about 100 on 32 cores, so no time is recorded. A second figure is that of the two roaming tablets.

| Scenario | 0.4.0 | Current |
|---|---|---|
| `checkpoint` | 219, 230 (two runs) | 220-233 (six runs) |
| `roaming` | 232 | 232 |
| `new` | 2,197 | 2,200 |
| `lan` | 234; 250 | 234; 250 |
| `wan` | 235; 249 | 240; 251 |
| `cellular` | 229; 233 | 230; 232 |
| `one-member` | 188; 210 | 193; 211 |
| `rewrite` | 520; 559 | 523; 527 |
| `250B` | 144; 156 | 143; 156 |
| `50KB` | 172; 173 | 184; 175 |
| `depots` | 228; 993 | 232; 991 |
| `burst` | 231; 247 | 231; 247 |
| `kill-hub` | 733; 247 | 230; 247 |
| `silent-hub`, two runs | 239, 239; 246 | 327, 239; 246-250 |
| `checkpoint+aged`, `-age 30` | 320 | 319 |
| **New** | | |
| `checkpoint+staggered` | 183 | 185 |
| `checkpoint+small-cache` | 228 | 230 |
| `checkpoint+staggered+small-cache` | 179 | 180 |
| `roaming+staggered` | 185 | 185 |
| `lan+staggered+small-cache` | 187; 190 | 187; 190 |
| `cellular+staggered+small-cache` | 180; 171 | 181; 179 |
| `depots+staggered` | 193; 752 | 196; 756 |
| `checkpoint+rewrite+staggered` | 418 | 415 |
| `checkpoint+aged+staggered`, `-age 30` | 258 | 261 |
| **Real JSON:** `-corpus` with `_data/chains/*.json` of ethereum-lists/chains, 1,268 documents | | |
| `checkpoint` | 68 | 69 |
| `checkpoint+staggered` | 54 | 55 |
| `checkpoint+staggered+small-cache` | 54 | 53 |

- Runs of one seed differ by up to 6%, probably because a tablet also pulls the edits of whichever crewmates finished before it. `50KB` differs by 7% between the versions, in one run.
- The 733 and the 327 were not investigated. In the first, tablets pushed 147 documents on average instead of 30; in the second, they pulled 1,595 instead of 985. The second
  did not recur with seeds 1 to 3 (230-239), so both may depend on the moment of the failure.
- `staggered` moves a fifth fewer bytes because its mean tablet misses less: it pulls 758 documents against 965. That is no gain, and a target for `checkpoint` does not apply to it.
- `small-cache` changes no bytes. It is meant for hub CPU, which remains to be measured on an idle machine.
- `-corpus` already existed, and needed only the new fork points. It pulls 442 documents at 155 bytes each, against 240 for generated ones.

Not recorded: `unreliable`, `unreliable-silent`, `oversized`, `continuous`, `continuous-online`, `round-trips`, `indexed`, `large`, `photos`, `unchanged`, and `aged` at a full year.
