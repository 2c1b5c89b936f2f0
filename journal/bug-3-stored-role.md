# Bug 3: commands opened a directory in the wrong role

**Found.** The tester model of the operator's tools, and the tester models of photos and of leads. `repair` deleted a depot's retained photos. `sync --data` ended
the recovery of its revocations, and lost revision ids and fingerprints.

**Cause.** The role was only in the configuration. `sync` assumed a tablet, and `repair` a hub, whose larger disk reserve ended every retention.

**Fix.** Format 4 stores the role and the fingerprint budget in the catalog and its copy. `serve`, `sync` and `repair` use them; only `serve` with
another role changes them, and the Go API refuses a server's directory. An older directory without `_auth` is a tablet's. For any other, `sync` needs
`--config` or `--role`, and stores no role. `repair` first runs the check, changes nothing if that passes, and never starts the collector. A tablet
does not clear the recovery of `_auth`.

**Tests.** `TestCommandsUseTheStoredRole`, `TestSyncRefusesToGuessTheRoleOfAnOlderServer`, `TestRepairDoesNotChangeAnUndamagedDirectory`.

**Cost.** A new disk format. A repair that finds damage in an attachment or a record reads the directory twice.
