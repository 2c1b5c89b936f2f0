# Bug 13: commands followed the URL of another node

**Found.** The tester model of the operator's tools. `sync` on a killed tablet's moved directory printed "Caught up" for the node that had taken its port.

**Cause.** `server-url` was trusted whenever anything answered there. A kill or a copy leaves it behind.

**Fix.** A server holds a lock on `server-lock`, which has its URL. Every command uses the URL only while that file is locked. For a server of an
earlier release, it tests the lock of the engine instead.

**Attempts.** Probing the lock of the directory was rejected on paper: the probe would make a concurrent start fail, and `check` holds that lock too.

**Tests.** `TestCommandsIgnoreTheURLOfAnotherNode`. The upgrade test covers earlier releases.

**Cost.** One file in the data directory.
