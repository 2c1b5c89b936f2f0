# Bug 115: a hot document with many large leaves does not arrive

**Found by** the tester of the core, whose report and scripts are lost. The number is that in the test's mark.

**Symptom.** A document has 8 leaves of 4 MB, one of which is replaced every 125 ms. After 7 s at 8 MB/s, the tablet has no state of it.

**Cause.** By reading: the bodies that do not fit in the staged state are fetched afterwards. By then they are no longer leaves, and the download starts again.

**Fix.** None was tried. The sender would have to keep all bodies of a staged state.

**Test.** `TestHotDocumentWithManyLargeLeavesArrives` is expected to fail.

**Cost.** None.

A document of 2,000 small branches that changes ten times a second does arrive, also on 32 KB connections: `TestHotDocumentWithManyBranchesBlocksNoFirstDownload`. That test has one tablet.
