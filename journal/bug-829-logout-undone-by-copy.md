# Bug 829: a stopped copy of a depot's disk undid a logout

**Found by** a tester model: `logout_undone_by_copied_disk.py`.

**Symptom.** The logged-out cookie got 200 from the caught-up depot.

**Cause.** Logouts are local to a server, so no catch-up returns them, and the copy kept the secret that signs cookies.

**Fix.** The secret is tied to the directory's id, which changes when the node finds that it runs on a copy. The node then generates another.

**Cost.** Everyone logs in again after a move of the data directory. A snapshot of the whole volume is not detected as a copy, so it still undoes the logouts of its last 12 hours.

**Test.** `TestCopyOfADirectoryAcceptsNoEarlierCookie`.
