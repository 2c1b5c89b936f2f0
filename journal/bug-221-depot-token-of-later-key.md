# Bug 221: a depot cannot return the key of its own token

**Found by** the tester model of the second fix of [bug 107](bug-107-restore-loses-key-of-renewal.md).

**Symptom.** After a backup and two rotations, every depot got a new token. The restored hub answered 401 to them, so they answered 503 and returned neither the key nor the lost edits.

**Cause.** Only a server with a valid token may return keys.

**Fix.** A depot keeps, for each hub, the last token of each of four signing keys that this hub has accepted. If the hub lacks the current key, the depot sends its report
with an earlier token, which the restore has made valid again. That report returns the keys, and also the revocation of that token, which is moved to its last page.
The hub's rules are unchanged, and the earlier token is used for nothing else.

**Second fix.** The tester model of the fix found that the hub answers 503, not 401, while it waits for its depots. The report thus followed that wait, and revoked tokens worked for up to 2 s. That 503 now starts it too.

**Rejected.** If a token could bring its own chain of keys, the thief of a key that was revoked after the backup could bring that key back and sign an admin's token.

**Test.** `TestRestoredHubAdmitsADepotWhoseTokenHasALaterKey`.

**Cost.** A depot's disk holds up to three earlier tokens for each hub.

**Left.** No depot may have such a token: all are new or have lost their disks, or the tokens of their last connections have expired (`TestRestoredHubAdmitsANewDepotWhoseTokenHasALaterKey`).
The hub then cannot tell a depot from that thief. Issue a new token to one depot, which returns the keys of the others.

**Third fix.** The tokens were stored by URL, so a hub that was restored at another address got no report. The depot now keeps one list: `TestRestoredHubAtAnotherURLGetsTheLaterKeys`.
