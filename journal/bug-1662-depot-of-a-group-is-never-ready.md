# Bug 1662: a depot that has only a group was never ready in a fleet with two databases

**Found** by a tester model. `coppice fleet add` wrote a depot whose row had a group with a grant in `orders`, and no grants of its own. The fleet also had the database `parts`.
The depot's `/_up` answered 503 for good, and `coppice status --wait` failed. A tablet of such a row showed a permanent error for `parts`. With the same grants in the row, both were ready.

**Cause.** A node without grants of its own got a link for every database of the fleet. An empty database whose source rejects its credential is recovering.

**Fix.** The command resolves the hub's groups, including the channels that a depot reads as their server, and links the databases with a grant. If there is none yet, it links all as before.

**Cost.** A database that the groups grant later needs a `[[link]]` on the node, as it does for a row with its own grants.

**Test.** `TestFleetAddLinksOnlyTheDatabasesThatGroupsGrant`.

A tester model checked `fleet add` of a sharded fleet, which does not resolve the groups. It need not: `fleet init`, `fleet add` and `fleet shard` refuse a second database there.
