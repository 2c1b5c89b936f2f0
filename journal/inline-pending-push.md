# A small pending push is part of its record's body

## Problem

`TestPromisesUnderFaults` failed under the race detector on a busy machine: after the repair, a sync of depot-1 or of a tablet did not end within 3 minutes.
Without the race detector, on the same machine, the slowest sync after the repair took 2 s.

The status of the live nodes showed the same in each failing run. About 240 pending records of depot-1 were in transfer, the number grew, and 6 to 16 at a time had failed with
"the sender cannot read it: document not found". The push was an attachment of its record. So each record took a fetch, two fsyncs in the receiver's loop and a merge of its own, on every node.
A later push of the same document deleted the record that was waiting, and went to the end of the queue. Moves were among them, so the hubs refused the edits that followed,
and those refusals sent tablets to their other upstreams, where a foreign depot made more records.

## Options

| Option | Result |
|---|---|
| Run the test when no other package runs | Not done. It would have hidden the starvation |
| Serve the attachment of a deleted record from its lease | Not built. No record would ever leave the queue unserved, so it would grow without bound under overload |
| One record id for each document and sender, with revisions | Not built. Two hubs would write the same record |
| Commit attachments outside the receiver's loop | Not built. That was 3 of 25 stack samples |
| End a one-shot sync on the continuous session's position | Not built. The two sessions do transfer a backlog twice |
| A push of up to 32 KiB is a member of the body | Chosen. The record travels in a page and merges in a batch |

## Measured

The test under the race detector, confined to 8 cores: before, it timed out (one run; four of six on the shared machine). Afterwards the fleet had synced 49 s after the repair.
The fix of bug 501 landed between those runs, and its refusals also made records, so the gain is that of both.
By itself: with 200 ms for each file operation of a download and an edit every 100 ms, the hub had 35 of 100 forwarded edits when the last was made. `TestForwardedEditsReachASlowHubWhileTheirAuthorKeepsEditing` requires 50.

## Wrong guesses

The first suspects were the last commits before the failure, and plain overload. The lost edits and false conflicts in those reports were not real: a run that aborts never waits for convergence.
Once the run converged, it found that a server accepted the deletion of one branch with a channel outside the write grant.
