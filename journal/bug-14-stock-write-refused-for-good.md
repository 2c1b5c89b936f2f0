# Bug 14: a stock device's deletion or edit was refused for good

**Found by** the tester models of the clients and of access. After a restore, or at a depot that was cut off, PouchDB got a `forbidden` row and moved its checkpoint on. So did a device whose credential had been replaced.

**Cause.** The write rules depend on the stored channel history, so the verdict depended on the order of arrival. Former grants applied only to native sync.

**Fix.** A refused replicated revision is stored as a staged item, with its sender's grants and a lease on its attachments. Each write or merge that changes the document's history, and each start, judges it again by the same rules. A later revocation discards it. Replicated edits also try the former grants.

**Rejected without a trial.** A 503 makes the replicator retry, but one refused document would then hold up all others.

**Tests.** `TestRefusedStockRevisionIsAppliedWhenTheHistoryAllowsIt`, `TestPendingRevisionKeepsItsAttachment`, `TestPendingRevisionGrantsNoAccess`, `TestFormerAccessAllowsAReplicatedEdit`, `TestRevocationDiscardsAPendingRevision`.

**Cost.** A request with a refused revision waits for a second fsync. A credential can hold another 512 MiB, and the revisions' attachments, for 30 days. A stock device keeps its former grants for all 30 days.

A depot may never get the document, as with a roaming device. It therefore asks its upstream which of the sender's channels the document has had (`POST /{db}/_channel_history`),
judges the revision by the answer, and forwards it. The upstream answers only if it knows an id of the revision's path, so a depot cannot probe other documents.
`TestDepotForwardsARoamingStockDevicesPendingRevisions` shows that. It costs one request for each pending revision at intervals that grow to ten minutes.
A fixed interval of ten minutes failed the test whenever the depot's hub received the document after the first query.

Forwarding the revision with the sender's grants was rejected: it needs a second upload path for attachments, and a hub that believes stated grants.

The row is still `forbidden`, since nothing is readable yet. An upstream of an earlier release does not answer.

**Left.** A handover to a new channel stays pending at a depot that may not read the document, because a stock device signs no attestation.
`TestDepotForwardsARoamingStockDevicesHandover` is expected to fail.
