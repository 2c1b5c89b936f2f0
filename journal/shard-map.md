# The shard map, moves and conversion

[Milestone 1](shards.md) derived each shard's hubs from the order of a list in every configuration. Editing that list stranded data: a hub
created an empty replica and ignored its old one. A fleet could not grow, shrink, or start from two plain hubs.

Only the chosen option of each decision was built. The others were rejected by reading the code.

## The map

One signed `_auth` record, `shards:map`, holds the hubs and a **slot** for each shard and region: `{hub, next, next_ready, version}`.
Concurrent records merge slot by slot, by version. The configured list only seeds it.

- **One record, not one for each replica.** A rebalance is then one write, and a reader never sees half of one. The record has about 100 bytes for each shard.
- **No consensus, and no writing pair.** Any hub may change the map. A hub deletes a replica only after two others have acknowledged all of it, whatever map
  it holds, so an overruled change costs a transfer.
- **`leaving` is not stored.** The design stores it. Here every replica on a disk that the map does not name is leaving, which also covers a cancelled
  move, a restored old backup, a removed hub that returns, and two different lists at the first start. Progress comes from asking the hubs.
- **A hub publishes the seeds** once `_auth` has caught up and has no map. Publishing in `fleet init` would have left out `coppice cluster`, the benchmarks and hand-written files.
- The database's name and the shard count stay in the configuration, because the store needs them before it can read `_auth`.

## A move

1. The target recovers as an empty hub does, **from the other region**. The design has it pull from both replicas. Then two copies in one region could count as a
   confirmation, and both serving replicas would change their number of peers. Now every replica has exactly one peer. The cost is one transfer between regions, as for a new disk.
2. The source pushes to the target, **seals** its store, pushes the rest, and writes the handover. The design lets the target activate itself. A region would then
   not read its own writes: one confirmed by the source just before would answer 404. The seal is in memory and has a timeout of 5 s, so a crash or a dead target ends it.
3. The source, now without a link, pushes to both active replicas and deletes its own. A leaving replica admits no push, so two cannot delete on each other's proof.

The proof is a one-shot push from a sealed store. Reading the continuous link's watermarks instead has no final sequence while peers keep writing.
A sync does not carry local documents, retained attachments and `revs_limit`, so three endpoints do. Local documents keep their write counts, so a restored replica cannot revert one.

`replaceServers` restarts a link without the start-up check and without ending a depot's clients. With `startLink`, each move would have disconnected every device of every gateway.
Changing the URLs of a running link was the alternative; they are read in 20 places.

## Conversion

The two hubs restart as gateways **with their hub credentials**, so the shards copy their assignments unchecked. The new hubs take `_auth` from them as extra peers,
only until a map exists. Revocations that follow return through the gateways' statement exchange. Pending records get aligned ids at the gateway's first start.
Both gateways upload theirs, so a quarantined push can be listed twice.

## Gateway assignment

A pair is a group, and the command line is the only code that knows it. A group has one order of upstreams, so with one group all devices would
prefer the same gateway: each pair has a subgroup for each region. A tablet behind a depot must prefer the depot, so each depot has a group for its clients, whose gateways `assign` rewrites.
The design backfills the new pair before it redirects, and keeps the old one's channels for 30 days. Here both change at once: a device
waits for the backfill like any client of a depot with a new channel, and former grants cover its uploads.

## Subscription changes

A Hello names only the held channels that the credential may read. So a session whose grants include no changed channel has a Hello that stays true, and continues.
A removed channel still resets the gateway's pull checkpoints.

## Measurements

Four hubs, two gateways and four shards on loopback, on a machine with a load average of 60 to 90. Six writers each created and read back a document every 10 ms.

| Run | Result |
|---|---|
| 200,000 documents of 1 KB, 7 moves of 50,000 in turn | 5.3 to 5.9 s each. 10 requests to hubs got 503, against 13,621 confirmed writes. None failed on a gateway. The slowest write took 50 ms |
| 20,000 documents; 57 random move requests, with 32 kills and pauses, in 70 s | All 21,044 confirmed writes were in both regions, and none was read back as 404 |
| A fleet of 0.4.0 with 100,000 documents, upgraded and converted to 12 shards | The shards were full 8 s after the first hub stopped. A tablet of 0.4.0 synced at each step in 439 to 480 bytes; its first sync took 1.3 MB |

## Wrong guesses

- A shard that returned to a former hub looked to the gateways like that hub's lost disk, and their proof gave them the assign grant. The log of the first run showed it. A target now ignores proofs from before it joined.
- Retained attachments were read through their documents. One whose document is absent blocked the deletion for ever.
- A test expected a new tablet on its region's gateway. It stays on whichever completes the backfill first, because a link does not return to its first upstream.
- A restore test started the hubs before the gateways, and never ended: a restored hub awaits a depot, by design.
