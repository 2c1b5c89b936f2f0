# Bug 1921: a sharded fleet that loses every hub and gateway accepts revoked tokens again

**Found** by a tester model, from a sentence in `docs/shards.md`, and confirmed on separate processes. It is open.

**How it shows.** A token is revoked after the backup. Both hubs and both gateways lose their disks, and one hub is restored. The depot returns its later orders and still refuses the token,
but the hubs and gateways accept it. If the gateways keep their disks, every server refuses it.

**Cause.** A server returns signed statements only to a hub, through `/_statements`. The depots of a sharded fleet reach only gateways, which neither accept nor forward that exchange.

**Not tried.** A gateway would have to forward the exchange, and a restored hub would have to await the depots behind its gateways. That changes the protocol and the readiness rules, and the bug was confirmed just before the release.

**Test.** `TestRestoredShardedFleetGetsTheRevocationsOfItsDepots` is expected to fail.
