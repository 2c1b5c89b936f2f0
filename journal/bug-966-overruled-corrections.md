# Bugs 966, 1061 and 756: a hub forgot the corrections that it had overruled

**Found by** a reviewing model (756, 966), and by the routing model's random histories (1061).

## How it showed

A cut-off depot moves an order to a channel that it does not serve, and then again. The second move is a correction. A hub issues it only if the depot is the author of the current assignment and has every edit.

| Bug | What happened otherwise |
|---|---|
| 966 | A winning chain reached the correction's number and source by another route. The correction continued it, and the depot's edits stayed in the quarantine |
| 1061 | The hub omitted the correction, and the depot dropped it. A tablet that had pulled it, and edited offline, stayed in the quarantine with `unverified_assignment` |
| 756 | Where the hub did overrule a correction, it repeated the current assignment under a higher number. That defeated a holder's concurrent move |

No disk was lost. The model had missed the first two, because its depots never wrote outside their channels, its nodes were rarely cut off, and its hubs moved so often that their numbers outranked every leftover.
With those three changed, 56 of 16,000 histories stalled.

## Cause

The hub guessed from the pushed chain which moves were corrections, and kept no record of its decision. So it judged each later copy anew, under other grants and against another chain. Bugs 681, 755 and 965 had each added a case to that guess.

## Fix

- The depot sets `IsCorrection` on the move, and on its provisional successors. A correction is identified by its revision too, so it never equals another node's move.
- A hub that does not issue a correction stores it with `IsOverruled`, which joins by OR. Such a move follows no assignment, so no copy of it is ahead, whoever carries it. A final move of its number deletes it.
- A tablet's push still waits while the correction would hold, because the depot may be able to make it (bug 755).

`overruleCorrection` and `markCorrections` are gone, and no number changes. A forged flag gives no read. It can overrule only a correction whose revision the sender knows, which that sender's edit would defeat too.

| Rejected on paper | Why |
|---|---|
| Repeat the current assignment above every omitted move | It extends bug 756 to every correction, and lets any depot defeat the moves of foreign orders |
| Omit every move that is not ahead | A later chain can make the carried move ahead, when its issuer no longer has it |
| Let a correction never follow a final move | A tablet that carries a valid correction would discard it |
| Overrule without the depot's flag | A gateway's valid move that a depot carries looks the same |

## Cost

An overruled correction stays in the state until the order has moved as often. The flags of an assignment are now a varint, which leaves every earlier encoding unchanged.
A depot's move from a channel that it serves, but may no longer read even under a former grant, now waits in the quarantine. Some such moves were overruled before.

## Tests

`overruled_correction_test.go` in `internal/node`, and the workloads `unserved`, `partition`, `narrow` and `rollback` of `TestRandomHistoriesConverge`. After the fix, 1 of 166,000 histories stalled, by [bug 1062](bug-1062-kept-moves-outrank-a-push.md).

Three checks changed:

- The simulation's definition of the current channels skips overruled moves.
- The model's secrecy check exempts a body that follows a correction. If that is overruled, the body is a listed conflict in the channels that it has left, as before the fix: [bug 1091](bug-1091-corrected-channel-gets-later-bodies.md).
- One store scenario gives its depot a subscription without the channel that it may not read, as a link does.
