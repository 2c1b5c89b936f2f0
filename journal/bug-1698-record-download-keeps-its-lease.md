# Bug 1698: the abandoned download of a pending record keeps its attachment

**Found by** seed 951000237 of the simulation with `-small-disks`, at dca7ef01. **Open.** The seed passes at dc4ce88c, but the test fails there with the same message, so that cause is no regression.

**How it shows.** A depot forwards orders with photos to two hubs. An hour after their photos were removed, one hub still has four of the files. Nothing is lost.

**Cause.** That hub had four download leases under ids of pending records, none verified or superseded. The orders had reached it by another route.
Only a commit of the leased id ends or supersedes an abandoned lease, and the hub never stored those records. Why the session had not released them was not traced.
By the code, such a lease ends after 30 days, or when the disk is full.

**Not tried.** A commit that adds a blob could supersede the leases of records on that blob. One of them may belong to another document's record, whose transfer would then start again.

**Test.** `TestAbandonedDownloadOfARecordEndsOnceItsEditHasArrivedByAnotherRoute` is expected to fail. The checker is unchanged, so the seed is not in `failed_seeds`.
