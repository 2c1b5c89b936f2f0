# Bug 81: photos of a wide document stalled a hub, and large downloads evicted each other

**Found by** the stress tester model: 12 ms of processor time for each photo under one mutex, and 23 of 64 tablets that restarted a download.

**Cause.** Each fetch and each commit visited every peer's leases of the document. All staged copies shared one budget, which evicted those being sent.

**Fix.** A fetch visits only its own lease while that is fresh, and a commit only the leases of downloads. A copy that is being sent is pinned, and charged to its reader. Afterwards: 0.1 ms for each photo, and no restart.

**Test.** `TestFetchOfAServedAttachmentVisitsNoOtherLease`, `TestStagedItemIsNotEvictedWhileItIsSent`.

**Cost.** Staged copies may take 512 MiB of disk for each credential that is downloading, down to the reserve.

**Second fix.** A server kept one lease for each peer and attachment. A peer now has one for each document, and all peers share those of a state's attachments: `TestPeersShareTheLeasesOfOneState`.
Beyond 4,096 documents a peer loses the older half, which at worst repeats the transfer of a superseded state: `TestLeasesOfOnePeerAreBounded`.
