# The release of 0.6.0: what was checked, and what was not

[promises-of-0.6.0.md](promises-of-0.6.0.md) has the promise check, and [cost-of-the-fixes-of-0.6.0.md](cost-of-the-fixes-of-0.6.0.md) the timings. Each bug has its own file.

## Failures under overload

Eight other jobs shared the 32 cores in these runs.

| Run | Load average | Result | Cause |
|---|---|---|---|
| The fault test with `-race`, four at a time, at dc4ce88c | 330 | 2 of 12 confirmed no write with `w=2`, and had no violation | A sync between the hubs took 7 to 24 s, and `w=2` waits for 5 s |
| The same without `-race`, three at a time | 600 | 2 of 30 passed the 180 s for a recovery | Each sync that ended succeeded at once, but they took up to 53 s each, one after the other |
| CI at 9dc6c24f | 500 to 830 | The fault test passed those 180 s, and a storm's set-up timed out | Tests that only compute took 2.6 to 4 times as long as on an idle machine |

After such a timeout the checker judges a fleet that has not converged, so it lists thousands of violations. No limit of these tests was changed.

The fault test with `-race` also found [bug 2000](bug-2000-admission-writes-a-shared-handle.md).

CI at cac3f2af failed on an idle machine, because the simulation's reference lacked the rule of bug 1441. That bug's file has the correction. b0c84377 then passed.

## The last promise check

On the product code of the release, 20 of 20 runs passed, with 56,478 acknowledged writes, 128,504 reads and 406 faults. Three of them plant defects, which the checkers reported.
The checkers released 7 quarantined records, so they do not show bug 1601.

## Fresh seeds

8 of the seeds 960000001 to 960020000 failed on the product code of the release.

| Seeds | Bug |
|---|---|
| 960007395; 960011141; 960010062 | 6; 1692; 1699 |
| 960011427; 960019355; 960014629 | 2040; 2050; 2060, all new and open |
| 960003228, 960018958 | 2041, in the simulator, since fixed. A model that did not write that fix has read it: the check for leaks is unchanged |

The variants last ran with fresh seeds at dca7ef01, where 2 of 4,240 failed, with bugs 1698 and 1699.

## Reproduction scripts

At 8e844e3f, 22 of 373 fail. `load` and `reconnect` were not run.

- [older-reproductions.md](older-reproductions.md) and [state-of-the-work-at-the-limits.md](state-of-the-work-at-the-limits.md) judge 20: changed designs, obsolete set-ups and missed cost targets.
- `pouchdb_deletion_refused_and_lost` fails now and then. It does not wait for the hub's review of pending records, which runs at most every 100 ms. In a test that waits, 200 of 200 deletions arrived.
- `refusals_slow_every_later_edit` measured 40, 4.3 and 26 ms, and at dc4ce88c 4.9 and 19 ms, against a limit of about 21. The cause of that spread was not traced.

## Leads without a bug number

- Once, at a load average over 600, a caught-up tablet listed its former crew's orders for two minutes.
- One of 56 conflicts with `unknown_base` fits none of the manual's causes. The promise check now only requires complete history rows there.
- The hubs' sync of new documents takes 5.1 to 5.6 CPU seconds, where 0.5.0 takes 1.9 to 2.4.
- A hub's slow clock can hide a second restore from a backup that predates the first (bug 1310). From reading.
- One of six storms took 62 s to start its 302 processes. A small Go program shows such a pause if a blocking read starts together with a stop-the-world pause, and no timer is pending.
  `serve --exit-on-stdin-close` starts such a read, but 35,845 of its starts did not stall. Commit d20c26bd has the experiments, and starts the read later. It is not merged, because that cause is unconfirmed.
- The journal files of bugs 1694, 1699 and 1920 have further leads.

## Attempts that are only in history

| Bug | Commit |
|---|---|
| 1265 | 7f0cb1cc |
| 1601 | 0b8cd176 |
| 1692, 1693 | 8cd2f310 |
| Faster large query results | ee0bea0e |
