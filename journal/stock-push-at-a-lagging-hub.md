# Should a hub hold a stock push until it has caught up?

## The problem

A stock revision carries no assignment. A stock device that changes servers can therefore bring a body that was written after a move to a server that has not heard
of the move, where the former crew reads it. The routing model shows this in about 0.6% of its histories with roaming stock devices, and in none without roaming.
Binding a credential to one server would end its failover. The proposal was that a hub keeps a stock push from outside the current channels pending until it has
caught up with its peers.

## What was tried

In the model, a held push became admissible once the other hub had sent its state. Each row is seeds 0 to 5,999 of the workload `stock roaming serial`,
and counts histories at `revs_limit` 3 / 100.

| A hub holds | Former crew read a later body | Edit quarantined | Move not applied, but listed |
|---|---|---|---|
| Nothing | 41 / 33 | 19 / 19 | 157 / 92 |
| A push from outside the current channels (the proposal) | 32 / 24 | 19 / 19 | 159 / 93 |
| Also an unknown id above generation 1 | 31 / 24 | 13 / 13 | 158 / 91 |
| Every stock push | 21 / 18 | 9 / 9 | 170 / 94 |

The guess was that the lagging hub explains the leak. It explains a quarter. Short traces of the remainder show two other causes:

- **No hub has the move yet.** A depot narrows an order from `a, b` to `b`. A stock device of `b` pulls the new body there, and pushes it to a hub before the depot does.
  The device holds the current channels, and the hubs agree with each other, so there is nothing to wait for.
- **The lagging server is a depot.** A stock device carries a hub's move to a depot, which infers it again under a lower number. The depot's next move builds on that
  number, loses to the hub's, and becomes a listed conflict, which the hub's assignee reads.

## Two histories that a hub cannot tell apart

An order is in `a, b`, with the conflicting leaves `x` (channels `a, b`) and `y` (channels `b`).

1. A depot resolves the conflict in favour of `y`, which moves the order to `b`. A stock device pulls the child of `y` and the tombstone of `x`, and pushes both to a hub.
2. The stock device itself edits `y` and deletes `x`. That moves nothing: `y` may be the stale branch of a former crew.

The hub gets the same requests from the same credential. In the second history `a` must keep receiving the order, and in the first it must not. Only the depot knows, and it may be offline for weeks.

## Decision

Not built. The hold removes 9 of 41 leaks. In exchange, every former crew's stock upload would wait while the other hub is down, which is when failover matters.
