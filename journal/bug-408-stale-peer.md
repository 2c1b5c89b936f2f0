# Bug 408: an old hub served on the word of a stale peer

**Problem.** A hub writes while its peer is down, a depot pulls that, and the hub returns to a backup or an empty disk. In the [promise check](promise-check-0.5.0.md), it then gave old answers in 4 of 12 restores.
There were three causes:

1. The delivery of a complete peer ended every wait.
2. Only a depot's report and the restore of a hub without a link marked the disk as old. A restored hub with a peer served 4.5 s after that peer had answered, even if the peer waited too.
3. An empty disk lists no witness, so that hub did not wait at all, and then vouched for its waiting peer.

**Decision.** Every sign of a loss marks the disk as old, and an old disk awaits depots. A serving peer stands only for those that do not connect within 4.5 s of their admission.
An upload that has begun may finish, and one that breaks opens another window. If no hub lists a depot but the fleet has a depot's credential, hubs without a serving peer await the first upload.

| Option, beside a serving peer | Result |
|---|---|
| Await every known depot without a limit | Rejected by reasoning. Clients that get 503 fail over to that peer and read the same old answer, so it prevents none. One offline site would leave the fleet with one hub |
| Let the peer tell whether it is behind | Impossible: it cannot know whether the hub wrote after their session had ended |
| Await each depot that has connected once | Rejected by reasoning: one that then settles on the peer never returns |
| One window, and the running uploads | Kept |

**Cost.** A restored, repaired, emptied or added hub serves up to 4.5 s later. A restart without a sign of loss is unchanged.
On real processes with two depots, an emptied hub served after 4.73, 4.66 and 4.65 s. A restart took 0.06, 0.09 and 0.07 s beside its peer, and 0.09, 0.11 and 0.18 s with only the depots.

The new check of the simulation, `checkLostMove`, found an older stall at once (1 of 1,000 seeds). A depot that had failed over from its first upstream, the hub, to another depot
did not return for minutes, and the restored hub awaited it by name. A depot now syncs once with each hub whose session it has lost.
That sync first ran only while the depot used another depot. Seed 523008911 then showed a depot without any session that missed the window: a silent second upstream had stretched its rounds to 6 s.

`TestOldHubWithAStalePeerAwaitsTheDepotsThatReachIt` then failed once under load. The peer's upload had ended the wait before the hub's own dial was answered, and only that answer says that a snapshot is old.
Now an upload ends the wait at once only after such an answer, or on a hub that dials no peer. Otherwise the depots get their window.

That was half of the cause. The peer's pull also replaced its record of the later state, so the answer to a dial 5 ms later had no evidence. A peer now sends the depots' report before it uploads.

## What no change can fix

Take two runs. In the first, a hub's disk is replaced while its peer is current and one depot is offline. In the second, the hub had written to that depot after the peer's last pull.
The new disk, the peer and every reachable node have the same state in both, so the hub acts alike. It must serve in the first, or any offline site blocks every replacement. So it serves old data in the second, as its peer already does.
A volume snapshot of which no reachable node has seen a later state is bug 34.

That fails safe: the depot keeps its writes and uploads them, [its moves are copied](bug-406-sequence-proofs.md), and a write on the old answer becomes a conflict.
