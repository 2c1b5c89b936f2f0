# Bug 680: a saturated fleet does not finish its syncs

**Problem.** `TestPromisesUnderFaults` syncs ten nodes in turn, under load, within 3 minutes. Under the race detector it timed out whenever it shared its processors: always with history on,
and in CI also with history off. A run that aborts does not wait for convergence, so its thousands of violations prove nothing.

**Method.** The test under the race detector on 6 cores of a busy machine, with goroutine dumps, profiles and sync status of the servers every few seconds. A depot's sync took 60 to 90 s, of which one pass over the changed documents took 15.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A one-shot sync scanned again at its end, and waited for edits made after the call. A superseded leaf then repeated the whole session. Under load both always happen | Two passes in a session, and two sessions in a depot's sync | Beside a continuous session, both are omitted once the node has later changes (`IsOvertaken`). An idle node still gets them, for bugs 125 and 238 |
| A tablet that keeps editing stayed on a depot without its channel, because it left only when both directions had settled. It received nothing, and each edit became a pending record | 240 records of one tablet after 20 s; 500 to 770 pending edits on that depot | It leaves once the changes from before the session have arrived |
| Every read of metadata waited for the fsync of all commits. A hub judges a forwarded record with two or more such reads | 18 of about 30 samples of a hub's merges | A read waits only for the commit of its own key |
| Each fingerprint request took its document's lock, and waited for an fsync while it held it | 10 of 34 dumps of a hub | Only a wide document is locked |
| History records were stored in the receiver's loop, which waited for the locks of all hot documents | 34 receivers in 25 dumps | They are stored in the background. One message is in flight, so memory is bounded |
| The scheduler admitted eight live units for each unit of a catch-up, although a depot's live unit is a whole batch | Found at full size too | It shares slot time; see `sync-scheduling.md` |

## Measured

Seconds from the repair until all ten nodes had synced. Each row adds to the one before, and is one run unless it has two values. The machine's load varied from 100 to 340, so only the first step is larger than the noise.

| Change | History | Seconds |
|---|---|---|
| None | off | over 180, twice |
| `IsOvertaken`, and the fingerprint lock | off | 145 |
| History in the background | on | 85 |
| Metadata reads | on | over 180 with the tablet on the foreign depot throughout; 67 |
| Leaving a partial server | on | 96 |
| Shared slot time | on | 142 |

Three changes have a test of their own: `TestSyncLeavesLaterEditsToTheContinuousSession`, `TestTabletThatKeepsEditingLeavesADepotWithoutItsChannel`
and `TestMetadataReadWaitsOnlyForTheCommitsBeforeItsWrite`. `fleet init` turns history on again, so the fault test covers it.

## Rejected, and wrong guesses

- **Running the test alone** (d77458f6). A second model called that an easing, and it is reverted. Its additional run without the race detector stays.
- **History as the cause.** It took 4% of a hub's processor time, and turning it off only made the timeout rarer. Sorting its records by document is kept.
- **Retries of changing documents.** Of about 700 retries in one-shot sessions, 12 were a third attempt or later.
- **Waiting for the continuous session instead of opening another.** That would end the duplicate transfer. But its completion time is an estimate, so it needs a barrier in the protocol. Not built.
- **Interrupting a running sync for a second caller.** A call still waits for the one before it. Restarting would only move that wait to the first caller.

Under the race detector Pebble records a stack for each table that it opens, which was 13% of a hub's time.
