# Shards under faults

The map, moves and gateways had tests of single scenarios, but none checked the [guarantees](../docs/guarantees.md) under load and faults.

## The two tests

- **Processes:** `go test ./test/faults -run Promises -sharded -think-time 60ms`. It is the ordinary load and checker on 16 processes. The checker treats the hubs of a region as one
  node, so it needed no new rule, and a region must read its own writes across hubs and moves. Each round also cuts the regions apart during moves, and passes a write of every shard from a hub to
  a gateway and back. A run takes 2 to 3 minutes, so CI omits it.
- **Simulation:** `simulate -shards`. The default variant replaces HTTP and authentication, which the map and the moves need, so this one builds on the servers of `-authentication`.
  Its checker is smaller: shown revisions stay covered, no leaf is another's ancestor, attachments are right, nodes converge, and a live feed that changes hubs lists every final leaf.
  Ids collide, because any node creates one that it lacks. It has one channel and no reassignment; only the process test has those.

## Findings

| Bug | What happened | Fix |
|---|---|---|
| 630 | `w=2` gave 201 although the other region then read an older state, in 2 of the first 5 process runs. A joining replica has the same peer as the active one, and its acknowledgement counted. Two disks did hold the write, but not the one that refills a lost disk | Only the map's active replica confirms |
| 631 | New hubs answered 404 and short lists during a conversion | The map lists the former hubs, and merges the list by intersection. Each removes its name once its two-hub watermark passes its sequence at the start |
| 632 | An assignment removes the channels from the former pair before the new one has them | Fixed; see bug-632-assignment-before-backfill.md |
| 633 | While one hub was converted, the other still opened a peer session to it. Its acknowledgements replaced those of shard 0, and marked them as a single copy | A shard's link takes no peer session |
| 634 | One shard's delivery cleared the hashes of the documents that another shard lacked. Found by reading; only `Combine` has a test | The links combine their lists |

A conversion first waited for an empty list of exclusions. That never came: the shards exclude quarantined records. Now it ignores records, and takes the intersection of the lists over time, since a busy gateway always excludes something.

`isForwardedByHub` lets a hub's credential use the admin routes of a shard. That credential can already write every document, so it stays. A tablet, depot or gateway that sends the header gets 403.

## Planted deletions

| Change to `node/shard_transfer.go` | Caught by |
|---|---|
| `deleteReplica` pushes nothing | `TestRestoredReplicaIsDeletedOnlyWhenTwoOthersHoldIt`. **Not by 100 seeds:** the handover has pushed everything, and after a disk loss the checker requires only confirmed writes |
| The same, and `handOver` omits its final push | The process test, with 12 violations in one run, and seeds 17, 70 and 80, as `lost edit` |

## Not covered

- With `-repeat`, 9 of 10 seeds gave another trace; the cause was not sought. So CI runs only the two scenarios of `shards_test.go`, although 800 seeds found no violation.
- A process run replaces only one or two disks. The loss of a disk weakens the check for its whole region, not only for its shards.
- Both tests have static upstreams, so gateway assignments, drains, forced removals and conversions meet no random fault.
- The `ReplicaID` that a gateway shows its clients, and the document count in its Hello, are still those of the first link and of the whole gateway. No failure was traced to them. `checkNotices` runs for each link.
