# Migrating the register to assignments

**Status: written, not run.** The reasons below are arguments, not measurements.

Formats 1 to 4 keep routing in reserved version vector entries. Hubs convert separately, tablets of 0.4.0 keep syncing, and a depot or
tablet cannot tell from a record whether a hub has accepted its move.

## Choice

An assignment's number is the register's rank divided by 2. The conversion is then a pure function of the tree, a push of 0.4.0 is just a
converted state, and a server translates back by writing the register. A client's migrated assignment is a claim, which is removed once
it has lost. A state with only migrated assignments adds 0 to the digest, so records convert when they are read, and none is resent.

The version gate refuses only links. `_auth` still syncs, and so does an ad hoc `_replicate`, which the rollback of a hub needs.

## Options that lost

- **Number 0 or 1 for every migrated state.** An unsent move then renumbers all later moves, and two hubs' states have no order.
- **Requests for unacknowledged states.** A record does not say whether it was acknowledged.
- **Assignments as names in the channel history.** 0.4.0 would carry them, but also index and show them.
- **Counting the unrecorded moves of 0.2.0 in the number.** A later recorded move could then have a lower number.

## Expected limits

- An old tablet's move that follows one of two concurrent moves can lose, as a listed conflict, on a lagging server that has
  already overruled the first.
- An unrecorded return to a former channel loses to a concurrent edit (bugs 67 and 68).
- `Coppice-Replicated-Digest` includes the routing digest, so it does not confirm a download to an on-demand tablet of 0.4.0.
- A hub or depot can no longer roll back by catching up from an upgraded server.
