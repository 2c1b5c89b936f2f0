# Why the fault test timed out under the race detector

## Problem

CI refused the tree of 5da2e75c, which had passed it once. In `TestPromisesUnderFaults` with `-race`, a tablet's sync failed four times in 158 s, last with an order in the quarantine.
The 8,924 violations that followed prove nothing, because a run that aborts does not wait for convergence.

## Method

The test ran on 8 cores, which gave the 135 to 140 writes a second of that CI run. It repeated the fleet's syncs, and logged each one-shot session, the pending records, goroutines and profiles.

The clients use whatever processor time is left, so the fleet is always saturated. Replication keeps up only by merging several edits of a document at once, and its lag is one pass over the changed documents.
A hub's sync took 3, 6, 9, 14, 23, 32 and 34 s as the run went on. With that lag, a node that uses two servers brings each of them moves that it lacks. The refusal sends the node to a further server,
which makes it yet further ahead of the first: bugs [1150](bug-1150-refusal-floods-a-foreign-depot.md), [1151](bug-1151-lagging-depot-refuses-a-new-holder.md) and [1152](bug-1152-sync-beside-another-server.md).

## Measured

Seconds until all ten nodes had synced after the first round of faults; the test allows 180. Four fleets ran at once with `-race` on an idle machine of 32 cores, in three rounds that alternated with the parent.
A run was cut off at 90 s. The two comparisons have different parents.

| Change | Parent | With it |
|---|---|---|
| A sync waits for the continuous session instead of opening another (prototype 773d5b2a) | 33 to 77, and three of 12 cut off | 55, 60, 71, and nine cut off |
| The fixes of 1150 to 1152, together | 25 to 82, and one cut off; mean 58 | 25 to 57; mean 35 |

The slowest sync of the emptied tablet fell from 52 s to 2. The three fixes were not timed separately. The test, and its position in CI, are unchanged.

## Wrong guesses

- **A permanent stall of routing.** The refused order had only just become hot, so its quarantine was most likely a transient one. The search did find the stalls 1061 and 1062.
- **The second session.** It duplicates much of the transfer, but waiting for the continuous one was slower. Without the clients' own syncs, a depot's still took 33 s.

## Left

The lag still grows on a saturated fleet, and the two hubs' syncs are now half of the time. A tablet that fails over to a lagging hub still sees its edit refused until that hub has the move.
So the test has more margin, but can still time out with much less than 8 cores.
