# Bug 406: a hub on a snapshot gave an order back

**Problem.** A hub moves an order, a depot pulls the move, and the hub returns to a volume snapshot. The depot's upload then claims an assignment that the hub does not know, and went to the quarantine.
The [promise check](promise-check-0.5.0.md) found it on real processes. The depot's report of the old disk could not start the assign grant: a compromised depot could then read any document by sending that report.

| Option | Result |
|---|---|
| Trust the report while the hub awaits a witness | Rejected by reasoning: every restart beside a stopped peer would give a compromised depot the grant |
| Require the reports of two depots | Rejected by reasoning: one depot holds each crew's orders, and a small fleet has only one |
| Sign each assignment | Rejected by reasoning: 64 bytes in every document on every node, and a verification for each merge |
| A proof in the `Hello` only | Rejected by reasoning: it shows a later epoch, but not a snapshot from the middle of one |
| A MAC of the hub's epoch and sequence, ahead of the frames that show that state | Kept |

A proof is as strong as a peer's report, so it starts the same grant. It travels as a prefix of the next frame, like `SendTime`, so that no kind of message can overtake it.
The depot stores it lazily, ahead of the merges in the log, and returns it before it uploads.

- **The key** is derived from the identity key. A random key in the database would have been simpler, but would not survive an empty disk, where the only hub needed `override-recovery` for the same reason.
- **Replay.** A proof stays true for ever. It has the hub's time, and counts only if the grants have not started since.
- **Old epochs.** A hub lists 64 epochs, so a proof of an omitted one would look like a loss. A proof whose sequence precedes the third epoch of a full list is ignored.

**Cost**, from the encoding: about 30 bytes and one HMAC for each frame to a depot that follows a commit, and one lazy write on the depot. Tablets and hubs get no proofs.

**Left.** A hub that loses its identity key with its disk cannot verify, and neither can any hub a move that only tablets have. Those uploads wait in the quarantine.
