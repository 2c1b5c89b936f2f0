# Bug 830: `fleet add` gave new nodes a revoked hub as their upstream

**Found by** a tester model: `fleet_add_assigns_revoked_hub.py`.

**Symptom.** The revoked hub was a new tablet's first upstream, and a new hub's peer.

**Cause.** The command took every hub of `fleet.json`, which only grows.

**Fix.** It asks the hub which credentials are revoked, omits those hubs, and refuses a revoked server in the column `upstream`. The answer is noted in `fleet.json` instead of removing the server, so a new credential brings it back.
`fleet renew-certificates` contacts no hub, and renews every server. The first version skipped those noted as revoked, and a tester model showed that this omitted a reinstated depot.

**Test.** `TestFleetAddOmitsARevokedHub`.
