# Readiness as a state machine

## Problem

The rules of [recovery](recovery.md) had grown flag by flag across three files. Scripts against real processes found four faults in them:

- Two restored hubs completed each other while the current one was unreachable. They denied their own writes and accepted a revoked token.
- A hub that was catching up admitted a revoked hub, which pushed an admin user into `_auth`.
- An empty hub whose token had expired took the 401 for silence, and served 404s.
- A depot whose hub refused it `_auth` kept accepting every token, for ever.

The last two share a cause: the rules knew "reached" and "not reached", and a refusal counted as the second.

## Structure

`node/readiness` maps events to actions and a verdict. The node performs the actions that store something, publishes the verdict, and then performs the others. Sessions must end after the publication, or one that is admitted in between stays open.

## When are restored hubs complete?

| Rule | Outcome |
|---|---|
| Any server has delivered (d3e9d77) | Accepts a revoked token in 2 of 150 simulated fleets, measured by removing `Coverage` from `Hello` |
| Only a complete server counts | Not built. Restoring both hubs of the usual fleet would always need an override. |
| Or: all of my own sources have delivered | Not built. Wrong in a ring: a's only source b is still waiting for c. |
| Count the hops within which every hub has delivered | Not built. One integer, but a limit on the ring's size, and as many syncs as that limit even for two hubs with manual links. |
| **Pass on the names of the hubs whose data is held** | Chosen. Exact on 500 random rings with chords. Two restored hubs serve within the 1.5 s that their whole process test takes. |

The property test first drew arbitrary directed graphs and failed at seed 42: hubs that others link to, but that link only to each other, finish alone, and then count as complete. They cannot know of the others. The rule is exact only if every hub can reach every other through links.

A new fleet must not wait for a hub that was never started. So a first catch-up excuses a source that has never answered, and a restore does not.

Two peers have two sessions, of which one receives. The other reports "settled" at once, possibly from a time when the peer was incomplete. A recovering hub therefore confirms with a one-shot pull, which also tells it when the peer has become complete.

## A hub's token during a catch-up

Refusing it deadlocks two restored hubs, and admitting it lets a revoked hub write. Reading is enough to break the deadlock, so such a session is read-only and limited to `_auth`. A restored hub takes data only over connections that it opened.

Those have the mirror fault: a hub kept pulling `_auth` from a revoked hub that was still in its `peers`. It now checks the name in the peer's `Hello`. That stops a stolen machine that runs unchanged, and not one that lies. Only a revocation without a replacement counts, because the record of a replacement can arrive later than its revocation, over the very link that would be refused.

## Mistakes

- The first version (2068399) deadlocked two restored hubs: the sync layer refused the read-only session like a depot's. The simulation of that time bypassed authentication and passed 300 seeds. With real tokens and HTTP, 11 of 19 seeds failed, some for a leak in the new harness.
- The reason for a 503 quoted the server's last error, which quoted this node's reason. It grew with every round, and showed addresses to anonymous callers.
- The test of the revoked hub passed with the read-only rule removed, because the revocation won the race. It now holds the current hub back, and fails without the rule.
- A depot took `_auth` from its first working upstream. In 1 of 1,000 simulated fleets two depots ended up following each other, and ignored a revocation that a reachable hub held. A depot now follows every upstream, at the cost of one idle session each.
- A depot that held some channels ended a recovery even though the session with the hub had only been interrupted. The rule came from d3e9d77; a simulated link that keeps breaking found it.
- Two empty hubs served 404s 0.5 s after their start: the first had found nobody before the second was listening. They now stop at the first answer, but serve until then.

## Found in review

| Fault | Rule now |
|---|---|
| A connection that broke before the `Hello` counted as "reaches nobody", so an old depot served 1 of 301 documents | An accepted session is retried like any broken one. An earlier reset gets three retries, because a proxy whose server is down looks the same |
| The first hub of a new fleet answered 503 again when the second showed it its own documents | A hub that already serves recovers only if the other holds more documents than it does, apart from two signing keys. Counts are a heuristic: an empty hub that wrote more than the fleet holds keeps serving during its catch-up |
| An empty hub waited for ever for an empty peer that had delivered and then stopped | It waits only while the peer is reachable |
| An empty peer without a link answered 401, and the only healthy hub refused the fleet | A peer that lacks a key which this hub holds is behind, and blocks nothing |
| A hub's token expired during its peer's outage, since only the peer renewed it | The hub signs its own renewal after half of the lifetime |
| A node with the default role and a tablet's token was never up | A rejection blocks only a node that has received credentials, or ran before it had a link |

## Left open

An unmarked old disk that reaches nobody serves, and then counts as complete. So does a hub of d3e9d77.
