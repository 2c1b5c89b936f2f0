# Bug 289: a late checkpoint undid a depot's discard

**Found by** `TestDiscardOnADepotReachesItsTablets`, which failed about once in 4,000 runs. The depot held the discarded edit again, and the hub refused it again.

**Cause.** A trace of a failing run showed the depot's position in the author's feed go from 2 back to 1. A one-shot client does not wait for the acknowledgement of its last, empty page.
The depot's side of the first session stored that page's checkpoint after two later sessions had ended. The author then offered its edit again. The depot's restart, the first suspect, played no part.

**Fix.** Before a server loads a checkpoint, it waits up to a second for the cancelled sessions that may still store it. One that takes longer may write only until its successor does.

**Rejected.** A depot could refuse every state that it has discarded. It would then also refuse an edit that a hub has accepted through another route and lost in a restore.
So a discarded edit still returns from a tablet whose feed the depot has not recorded that far, as after an interrupted sync. It is then listed as refused again, and nothing is lost.

**Test.** `TestSupersededSessionDoesNotUndoADiscard` delays the first session by a slow disk. Without the fix it failed 40 of 40 times.

**Cost.** A client that reconnects while its previous session is ending waits for that session's last fsync, for at most a second.
