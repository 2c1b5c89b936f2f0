# Bug 310: a failover made uploaded documents pending or refused

**Found by** the tester of recorded histories. A tablet that had caught up with the hub failed over to a cut-off depot, began to give it photos, and lost its network. `pending_edits` rose from 0 to 6.
A tablet that may only read listed an order as refused that it had only downloaded.

**Cause.** The status took the unmerged documents of the newest acknowledgement, whatever another server held.

**Fix.** A document that is in transfer to one server is not pending if another, a hub, has sent or acknowledged its current state.

**Test.** `TestInterruptedFailoverMakesNoUploadedDocumentPending`.

**Cost.** The status reads each listed document that is in transfer. If that hub has lost the state unnoticed, the document stays `uploaded` during the transfer, as it was before the failover.

**Left at first.** The reader's refusal, which ends at a sync after the depot has caught up.

**Attempt that failed.** The same rule for refusals passed that test. But a depot gives the same answer if its hub was restored without the order, and the reader then reported nothing about the only copy:
`TestReaderWithTheOnlyCopyReportsItsRefusal`. A transfer repairs that case by itself, and a refusal does not.

**Narrowed in 0.5.0.** A depot forwards the state as a [pending record](pending-records.md), which the hub finds covered. A credential without any write grant gets no record,
because it could otherwise fill 4 GiB on every depot, so its refusal remains.

**Moved to `docs/limits.md`.** With a hub on a volume snapshot, the depot and the tablet have the same data in both histories. The test now checks the refusal and its end.

**Open again.** The two histories differ if the depot has met the restored hub: it then knows that the epoch of the reader's pull has ended below the reader's position.
A fix needs three parts. The depot keeps its upstreams' epoch logs across a restart, and answers with a code of its own while it has neither that evidence nor a connected upstream.
The tablet omits that answer from its status and from the result of its sync, for a state that a hub has sent. The depot cannot just acknowledge the push, because it cannot tell a download from the reader's own edit.
A later review found no smaller fix, and wrote no code: the design adds stored state and a protocol code, and too little time was left to test them.

**Fix for a disconnected depot.** The depot keeps and retries the refusal. It sets `MayLackDownloads` in its acknowledgements to a tablet without a write grant while it has no upstream session,
unless an upstream's epoch log shows that a position of the tablet's `Proposal` is lost. The tablet then omits the refusals of the states that a server has sent, in one place before its status and its sync see them.
A flag instead of a code also covers the documents that a truncated list omits. On separate processes, 5 such orders were refused before, and none of 5,000 after.

The depot holds the logs only in memory. After its restart, or a restore to a point before the reader's epoch, the reader reports its only copy only while the depot is connected. Until then it knows what an offline tablet knows.

**Cost.** One scan of the tablet's feed in such a session. The reader no longer leaves that depot for its next upstream, as a tablet with a write grant does not.

**Tests.** `TestReaderAtALaggingDepotHasNoRefusedDocument`, `TestReaderAtALaggingDepotReportsOnlyItsOwnEdits` and `TestConnectedReaderReportsTheOnlyCopyOnceItsDepotReachesTheHub`.
The first replaces a test that required the refusal. `TestReaderWithTheOnlyCopyReportsItsRefusal` is unchanged.

**Still open.** A depot that is connected, but to another cut-off depot or before it has pulled the order, and a gateway. Two depots that are each other's upstream would keep a relayed flag set or unset, so none was built.
`TestReaderAtADepotBehindACutOffDepotHasNoRefusedDocument` is expected to fail.
