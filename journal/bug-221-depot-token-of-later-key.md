# Bug 221: a depot cannot return the key of its own token (open)

**Found by** the tester of the second fix of [bug 107](bug-107-restore-loses-key-of-renewal.md).

**Symptom.** After a backup and two rotations, every depot got a new token. The restored hub answered 401 to them, so they answered 503 and returned neither the key nor the lost edits.

**Cause.** Only a server with a valid token may return keys.

**Why it is open.** Two fixes were rejected in design. If a token could bring its own chain of keys, the thief of a key that was revoked after the backup could bring that key back and
sign an admin's token, since the hub cannot tell the thief from a depot. Falling back to the replaced token would need depots to keep using a token that the operator has withdrawn, and a new depot has none.

**Avoiding it.** Take a backup after each rotation. After a restore, issue a new token to one depot, which then returns the keys of the others.

**Test.** `TestRestoredHubAdmitsADepotWhoseTokenHasALaterKey`, expected to fail.
