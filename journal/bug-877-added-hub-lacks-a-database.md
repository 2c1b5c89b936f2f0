# Bug 877: `fleet add` writes a hub without a further database

A tester model found it with `added_hub_lacks_further_database.py`. The database kept a single copy.

**Cause.** A new hub got the databases of `fleet.json`, which lacks those that no list has named. Conversely, an only hub got no link for a database that it served without one.

**Fix.** The command asks the running hub. It links every database that the hubs exchange, or every database of the only hub, on the old and the new hubs.

**Test.** `TestFleetAddLinksEveryDatabaseOfTheOnlyHub`.
