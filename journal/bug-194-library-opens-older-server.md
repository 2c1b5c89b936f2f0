# Bug 194: the Go API opened an older server's directory as a tablet

**Found by** a reading of the fix of bug 3.

**Symptom.** `Open` succeeded on a hub's directory of 0.3.0 or earlier, migrated it, and applied a tablet's rules for what may be deleted.

**Cause.** Such a directory stores no role, and `Open` refused only a stored one.

**Fix.** It also refuses a directory that has `_auth` and no role, as `sync` does.

**Test.** `TestOpenRefusesTheDirectoryOfAnOlderServer`.

**Cost.** An app's directory that an earlier `coppice serve` opened without `--role tablet` must be served once with that flag.
