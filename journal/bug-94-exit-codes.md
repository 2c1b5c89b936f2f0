# Bug 94: commands failed, or gave the wrong exit code

**Found.** The tester model of the operator's tools, and the tester model of leads, in five scripts.

**Cause.** An interruption of `restore` looked like a damaged input, and an aborted response like any error. The URL was published once, also on a
full disk. `import` sent every document as JSON of at most 60 MiB. A full disk in `objects migrate` was not classified. `Put` tested the values of
reserved members, and not their names.

**Fix.** An interrupted command exits with 130, damage with 7, a broken response with 6, and `repair` without a store with 3. The URL for commands is
overwritten in place, and its publication is retried. `import` sends a document above 8 MiB as multipart, and reads up to 1.5 GiB; `discard` refuses a
larger leaf. The migration answers 507, and `Put` refuses by name.

**Tests.** `TestCommandsThatMeetDamageExitWith7`, `TestUnfinishedRestoreDoesNotOpen`, `TestImportSendsALargeDocumentAsMultipart`,
`TestPutRefusesEveryMemberThatItWouldDrop`, `TestPublishingNeedsNoNewFile`.

**Cost.** `import` holds a large document in memory several times.

**Second fix.** `check` needed a writable directory, for Pebble's lock file. It now goes without a lock that it cannot open for writing; the lock on the directory
still excludes every node but one of 0.1.0 (`TestCheckNeedsNoWritableDirectory`).
