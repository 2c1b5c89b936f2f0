# Bug 35: `fleet add` did not tell the hubs of a new hub or database

**Found.** The tester model of the operator's tools, and the tester model of leads. The first hub served an empty disk as complete, and a tablet of a new database
could not sync.

**Cause.** The command wrote only the directories of the new nodes.

**Fix.** It adds a new hub to the peers in each hub's file, keeps the previous file, and prints the step for a hub whose directory has moved. It
refuses a database that the running hub does not serve and exchange.

**Tests.** `TestFleetAddTellsTheHubsOrRefuses`.

**Cost.** The rewritten file loses its comments.

**Left.** The operator still has to install the file and restart each hub.
