# Bug 27: tablets got no paths, and showed false conflicts

**Found by** the review of pushed pages, and reproduced by the tester model of the known limits. A depot and a hub made the identical edit, and the hub extended it.
A tablet that caught up at the hub and then synced with the depot showed both revisions as a conflict, with nothing pruned.

**Cause.** From 32 documents on, and for every wide document, a tablet got no ancestors. The two copies of the revision have unrelated dots, so only a path links them.

**Fix.** The optimization is deleted, for wide documents too, with the 16-bit fingerprints that stood in for a path. A tablet no longer asks for it, so a 0.3.0
server sends it paths, and a server ignores the request of a 0.3.0 tablet. A delta that would leave a gap in a path fails on a tablet, as it did on a server.

**Test.** `TestRevisionWithUnrelatedDotsIsLinkedByTablet`, with narrow and wide documents, and a tablet that held, skipped or never saw the revision.

**Cost.** 17 bytes for each skipped revision, measured in the tests of `internal/node`:

| Catch-up | Before, at most | After |
|---|---|---|
| 600 documents with three edits each | 30 KB | 47 KB |
| First sync of 4 documents with 300 resolved conflicts each | 60 KB | 153 KB |
| Roaming with 1,500 documents on connections of 32 KB | 135 KB, 5 connections | 158 KB, 6 connections |

In a LAN storm of 60 tablets (24e8fe3 against 7f02829, three alternating runs), a typical catch-up took 224 KB instead of 147. The median was 114 to 120 ms against 114 to 131,
and hub CPU 52 to 55 ms against 53 to 56. That commit also has the fixes of bugs 1, 8, 9, 26, 28 to 31, 71 and 74.

Those tests' bounds grew by the size of the ids. `TestCatchUpWithAConflictWaitsForOneFsync` needs a pull that is shorter than an fsync, so its link is a third faster.
