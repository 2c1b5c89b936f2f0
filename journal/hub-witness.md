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
| The peer is paused with SIGSTOP, first version | 36.9, 37.8, 38.0 |

The first version (6b67497c) was withdrawn by 7146e6f1, for three failures.

| Failure | Cause | Fix |
|---|---|---|
| One second after its peer's return, the hub was not ready | Its own pull waited for a backoff of up to 4 s | A hub that admits witnesses dials its peers at least every 450 ms |
| 37 s beside a paused peer | The hub waited for two handshake timeouts of 12 s or more, and each depot's round waited for the same peer | A peer that sends nothing for 2 s counts as unreachable. A depot polls a hub that answers 503, and restarts its round once that hub has a new epoch |
| An interoperability test hung | It restored a backup that lists a peer, and kept that peer offline | None: that is the rule. The test overrides the wait |

The timeout first exempted empty databases, as in this measurement, which then took 16.5 s. Now a paused peer takes 3.5, 2.6 and 2.8 s.
The cost: a revocation that only a peer has, whose handshake takes over 2 s, applies when that handshake ends. Before, that took a handshake of 12 s.

Two stalls appeared after the landing. A standby hub had no record of depots that had only used its peer, so their uploads ended nothing (5 of 20 runs of one test):
a depot's `Hello` now says whether its disk has ever been complete. And a depot that preferred another depot never returned to a hub that waited for it (3 of 500 seeds): it now syncs once with each restarted hub.

The 2 s timeout also caused a wrong answer: a peer that was slow for the credentials could vouch for the documents, and the hub then accepted a token that this peer had revoked
(10 of 25 runs of `TestOldServerOnASlowLinkRefusesRevokedTokens`). Any answer of a hub now makes the credentials wait again, once for each of its epochs. Doing so at every answer blocked a hub of three for good.

**Left.** A node without a witness has the inputs of a power loss. So has a hub whose only informed depot is offline; waiting for every depot would let one site stop the fleet at each restart.

## Bug 460: hubs that waited vouched for each other

The independent tester model started two or three hubs together from volume snapshots, from backups, and from one snapshot beside a peer that had been stopped. In all 12 runs a hub answered
404 within 225 ms for an order that a connected depot held, because any delivery ended the wait.

| Option | Result |
|---|---|
| Ignore a peer that waits | Rejected by reasoning: hubs without depots would never serve after a common restart |
| Count it as a depot's answer | Rejected by reasoning: a hub that no depot uses would serve after 4.5 s, and then end the wait of the one that knows its disk to be old |
| Excuse a peer that has seen a later state of this hub | Rejected by reasoning: so has the later of two snapshots |
| Announce the awaited depots, the uploaded ones and the old disk in the `Coverage` | Kept. These sets only grow, so they pass through any chain of hubs |

**Cost.** Hubs that restart together while a depot is offline serve after 4.5 s instead of at once. If one of them was restored, they wait for that depot or the override. Meanwhile they pull from each other up to ten times a second during that window, and then every 2 s.

The first version failed 1 of 60 runs of one test. Two peers share one pull, so the second session of a peer that had just become complete reported its upload at once, before the order had arrived.
Beside an earlier session, only a pull of its own now ends a hub's wait.
With three hubs, two without depots then served before they had heard of the third's, so hubs without depots serve at once only when every peer has delivered.
