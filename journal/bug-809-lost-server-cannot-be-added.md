# Bug 809: a lost depot could not be added again

**Found by** a tester model, with `usage/fleet_add_cannot_replace_lost_depot.py`.

**How it showed.** `fleet add` refused the name and the address of a depot that was lost with its configuration, although its tablets use that address.

**Cause.** Nothing removed a server from `fleet.json`.

**Fix.** A new node replaces the entry whose name or address it takes, if the hub lists that server's credential as revoked. Otherwise the refusal names that step.

**Test.** `TestFleetAddReplacesALostServerOnceItIsRevoked`.
