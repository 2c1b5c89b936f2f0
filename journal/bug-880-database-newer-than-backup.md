# Bug 880: a restored hub serves a newer database as empty

A tester model found it with `restored_hub_serves_newer_database_as_empty.py`. It answered 404 for its own write.

**Cause.** A restore marks only the databases of the backup, and a database that a link creates counted as new.

**Fix.** The node inspects its disk before the first link. If any database is restored or copied, so is each one that its start creates.

**Failed.** Including the credentials stopped a depot for good whose link cannot read them.

**Test.** `TestRestoredHubRefusesADatabaseThatItsBackupLacks`.
