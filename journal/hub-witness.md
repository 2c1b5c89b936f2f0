# A hub needs a witness

**Problem.** A volume snapshot equals the disk after a power loss, so a hub that reached no peer served old data as complete ([bug 34](bug-34-incomplete-disks-serve.md)).

**Decision.** A hub stores each server with which it has a continuous session, and after a start waits for one (`readiness/witness.go`). A depot sends its rollback report and its revocations
before its first message of the session, so the hub needs no further bookkeeping for their order.

| Option | Result |
|---|---|
| Serve after the first depot's upload, as the prototype did | Rejected by reasoning: the other depots' orders answer 404 for up to 4.2 s |
| Await every upload that has begun, and a peer that has answered, without a limit | Built. `-unreliable` seed 12 made no progress for 3 minutes, because a depot's upload never ended |
| Await uploads without a limit only if a witness has seen a later state | Kept. That seed passes |
| Take the witnesses from the device records | Rejected by reasoning: they are written lazily, and the first upgraded hub would wait for servers of 0.4.0, which it may refuse |
| Admit depots before a silent peer has failed | Rejected by reasoning: a depot that the peer has revoked could write |

**Measured** on real processes with TLS, two hubs and eight depots on a shared machine, from the start of the process to 200 at `/_up`:

| Case | Seconds |
|---|---|
| The peer is up | 0.09, 0.07, 0.06, 0.08, 0.05 |
| The peer is killed | 1.66, 1.94, 2.78, 0.68, 2.38 |
| The same, with one depot down | 4.56, 4.55, 4.55 |
| The peer is paused with SIGSTOP | 36.9, 37.8, 38.0 |

The last row misses the target of 5 s. It was not traced, and not compared with 0.4.0.

**Left.** A node without a witness has the inputs of a power loss. So has a hub whose only informed depot is offline; waiting for every depot would let one site stop the fleet at each restart.
