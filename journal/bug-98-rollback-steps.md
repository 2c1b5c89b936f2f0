# Bug 98: the steps of a rollback lost acknowledged writes

**Found.** The tester model of the operator's tools. 3 of about 30 orders with photos were on no node after the documented steps.

**Cause.** The manual said to sync and then stop. Clients kept writing in between, and a stop does not wait for uploads.

**Fix.** The steps stop the node first, and then run `coppice sync` on its directory for each database.

**Tests.** `TestCommandReportsMigrationAndNodeRollsBack` follows that order. The tester model's script has the former steps written into it, so only its
control can pass.

**Cost.** The node is down during its last sync.
