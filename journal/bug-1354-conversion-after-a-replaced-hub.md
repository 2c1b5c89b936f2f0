# Bug 1354: `fleet shard` failed once a hub had been replaced under a new name

**Found by** a tester model with `conversion_after_hub_replacement.py`.

**How it showed.** With hub 2 and hub 3 in service and hub 1 revoked, the command exited with 2: "the name "hub-3" is already in use", or "the fleet has 3 hubs".

**Cause.** It numbered the new hubs from the count of the present ones, and knew only the revocations that an earlier `fleet add` had seen.

**Fix.** It asks the hub for the revocations, removes the revoked hubs from the manifest, and continues after the greatest number.

**Test.** `TestConversionOmitsAReplacedHub`.
