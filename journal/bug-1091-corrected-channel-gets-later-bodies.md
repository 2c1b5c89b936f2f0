# Bug 1091: the crew of a corrected move gets the later bodies

**Found by** a tester model, in an exemption of the routing model's secrecy check, and shown with `overruled_correction_leak.py`. It also occurs at f43f6a5e.

**How it shows.** A cut-off depot moves 40 orders from `crew-1` to the unserved `crew-3`, and corrects that to `crew-2`, whose tablet edits them. A tablet of `crew-1` uploads edits to the hub.
When the depot returns over a slow link, `crew-3` gets all 40 with the bodies of `crew-2`, and `crew-2` loses them. Without the edits of `crew-1`, the corrections hold.

**Cause.** The hub issues the first move, and then judges the second as a correction. That needs every edit, so it is overruled. The outcome is a race: the correction holds if the depot pulls the other edit before it pushes.

**Fix.** A correction needs every edit only if it replaces the stored assignment. After a move of the same push it needs none: no stored edit follows that move,
and its sender could have moved the order to the later channels directly. A tablet's two requests had the same defect.

**What remains by design.** If a hub has the first move before its correction, that crew holds the order. A correction beside another node's edit then loses like any concurrent move, and its revisions are that crew's conflict.
Accepting it would let a former holder read the new crew's edits. Quarantining it would bring back [bug 966](bug-966-overruled-corrections.md).

**Cost.** None.

**Tests.** `TestHubDoesNotAssignLaterBodiesToACorrectedChannel`, and the scenario `tablet_corrects_its_move_beside_a_concurrent_edit`.
The model's secrecy check exempted every body that follows a correction. It now exempts only the readers of a move that a hub has made current from a push without its correction.
Without the fix it fails at seed 8 of the workload `unserved partition narrow rollback`. With it, 1,500 histories of each of the four `unserved` workloads pass.

A tester model uploaded 140 histories of moves through a hub and four kinds of depot, on separate processes. Each ended in its last channel, and the corrected channel's crew read none. Before the fix, 20 were wrong.
