# Bug 1083: setting the same password again kept a record in the quarantine

**Found** by a tester model, with PouchDB, in the fix of [bug 833](bug-833-pending-record-outlasts-password.md). An administrator added the grant that a record waited for, and repeated the user's password, as `coppice user set` asks by default. The record stayed.

**Cause.** Each password gets a new salt, so it counted as a replacement.

**Fix.** The hub compares it with the stored hash. If they are equal, `PasswordFirstSetAt` keeps the time of the last real replacement. Sessions end and concurrent changes merge as before.

**Cost.** A second Argon2id hash per change. If a concurrent change has another salt, the repetition still counts as a replacement.

**Test.** `TestPushOfAReplacedPasswordGainsNoRight`.
