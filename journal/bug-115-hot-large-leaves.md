# Bug 115: a hot document with many large leaves did not arrive

**Found by** the tester model of the core, whose report and scripts are lost.

**Symptom.** A document has 8 leaves of 4 MB, one of which is replaced every 125 ms. After 7 s at 8 MB/s, the tablet had no state of it.

**Cause.** The bodies that do not fit in the staged state are fetched afterwards. By then they were no longer leaves, and the download started again.
A wide document got a listing without paths in every attempt, which cannot be merged.

**Fix.** The sender retains the bodies that a staged state omits, with one copy for all peers, and serves them after they are superseded. It reads the state again, up to
three times, if a leaf is replaced before its copy is stored. Only the first transfer of a wide document is a listing. Larger staged transfers would only have moved the threshold, in memory.

**Test.** `TestHotDocumentWithManyLargeLeavesArrives`, for a narrow and a wide document.

**Cost.** The sender writes such bodies to its disk once more, until the peer has caught up. It does so only above 16 MiB, and for at most 256 MiB of one transfer.

A document of 2,000 small branches that changes ten times a second arrives too, also on 32 KB connections: `TestHotDocumentWithManyBranchesBlocksNoFirstDownload`. That test has one tablet.
