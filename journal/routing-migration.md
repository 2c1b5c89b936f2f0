# Migrating the register to assignments

Formats 1 to 4 keep routing in reserved version vector entries. Hubs convert separately, tablets of 0.4.0 keep syncing, and a depot or
tablet cannot tell from a record whether a hub has accepted its move.

## Choice

An assignment's number is the register's rank divided by 2. The conversion is then a pure function of the tree, a push of 0.4.0 is just a
converted state, and a server translates back by writing the register. A client's migrated assignment is a claim, which is removed once
it has lost. A state with only migrated assignments adds 0 to the digest, so records convert when they are read, and none is resent.

The version gate refuses only links. `_auth` still syncs, and so does an ad hoc `_replicate`, which the rollback of a hub needs.

These options lost on argument, and were not built:

- **Number 0 or 1 for every migrated state.** An unsent move then renumbers all later moves, and two hubs' states have no order.
- **Requests for unacknowledged states.** A record does not say whether it was acknowledged.
- **Assignments as names in the channel history.** 0.4.0 would carry them, but also index and show them.
- **Counting the unrecorded moves of 0.2.0 in the number.** A later recorded move could then have a lower number.

## What a device may claim

The first draft issued any migrated number. A holder on a lagging server could outrank a hub's move, or freeze an order at the highest number.

| Rule | Without it |
|---|---|
| One push raises the number by at most 1,024, as requests can. A larger claim is lowered, or pending if it follows an unknown write on a hub | Any rank. Refusing every large claim would quarantine a 0.4.0 depot's ninth offline move |
| A migrated move is never kept as provisional | It follows any assignment, so it could take effect after a depot's chain has lost |
| A push may not raise the register by more than 2^28, and `UpdateRegister` repeats until 0.4.0 derives the assignment | A forged register that no restatement overrules returns as the claim of an honest old tablet |
| A creation whose tree shares no writer with the stored one joins it only if both authors read it | A device that writes another crew's channel reads what that crew's old tablet creates under its id |

The last rule does not cover a creation that the server itself has converted, whose author is unknown. It joins any that shares a channel of its history.

## What the tests found

The draft passed its first two random histories with real 0.4.0 binaries, and the upgrade under load. Each row below was found later.

| Found by | Defect |
|---|---|
| Format fixture | The pull of an older tree replaced a migrated creation, counted as a change, and repeated the push |
| Simulation | The fix for that kept a depot's own creation, and the fleet never converged. It now needs digest 0 on both sides |
| Simulation, 3 of 600 seeds | A depot that lacked the document issued a tablet's move with a guessed source, and the hub overruled it. The move now stays migrated |
| Simulation | A tablet's move after one of two concurrent moves of 0.4.0 servers lost |
| Simulation | After the loss of the only hub, a migrated document joined a former crew's new creation |
| Random histories, 1 of 24 | An old tablet's delete conflict marked a resolution's tombstone as a deletion |
| Random histories, 1 of 30 | An old tablet carried the leaf of a hub's move without its assignment, and a resolution then lost to that move |
| Restore of a 0.3.0 backup | A rewrite cleared retired flags in the pointer and not in the entries, so `check` reported corruption after a compaction |
| On-demand tablet | The digest that confirms a download included the routing state. It is now the tree's for every client |
| Property test | A former-channel mark with the register's number defeated a forced register |

The upgrade under load failed in 3 of about 45 early runs: a node kept an order that it had moved around a restart. It did not recur in
about 90 runs on later commits. The cause is unknown; in the two runs with a dump, the hubs had a writer entry that the node lacked.

The simulation cannot link 0.4.0. One seed in eight starts with converted states instead, which found the defects that need a lost disk or a missing document.

## Costs

With six nodes writing, no hub served for 46 to 143 ms, against a limit of 10 s. `UpdateRegister` takes 75 ns for an order that was never
moved, whatever its leaves, 0.7 µs for a moved one, and 200 µs for a moved one with 2,000 leaves (`BenchmarkUpdateRegister`, on a loaded machine).

## Rollback

A server of 0.4.0 cannot catch up from an upgraded one. So every hub now copies from its own moved directory, as only a single hub did, and
gets its credentials from its peer. Both loopback servers need `override-recovery`: one waits for a witness, and the other for its peer.
`TestFleetRollsBack` runs the manual's commands.

## Limits

- Bugs 29, 61 and 67 remain for data of 0.3.0 and earlier. A deletion that such a node has joined with an edit has the leaves and counter of a
  resolution. A joined move has those of two concurrent moves. An unrecorded return beside an edit has those of a move beside a former crew's edit;
  it now holds if the register names the channels that it left.
- The pending revisions of 0.4.0 become records on the first start. Until then they do not expire.
