# Bug 242: RxDB's push stalled after a credential was replaced

**Found by** the tester model of the APIs. A device with an offline edit moved to another crew. RxDB repeated the `forbidden` batch without end, so later documents did not arrive either.

**Cause.** RxDB sends an edit of a document that it cannot read as a creation. That became a branch only if the present grants met the document's history.

**Fix.** Former grants count too. The edit is a conflict, because its parent is unknown.

**Tests.** `TestFormerGrantsAllowABranchWithoutAParent`.

**Cost.** Any `_bulk_docs` of that credential can add such a branch for 30 days, as one with `new_edits=false` already could.

**Left.** An offline creation in a former channel is still refused, and so is an edit in a channel that the device may now only read:
`TestFormerGrantsAllowAnOfflineCreationWithoutARevision` is expected to fail. RxDB's request for either equals that of an application which writes after the replacement,
and the removal of the grant must refuse that one.

A former crew's edit of a migrated order stalls too: `TestFormerHolderOfAMigratedDocumentCanWriteABranch` is expected to fail. The history lacks that channel, and RxDB sends no revision id
that would show it to have held the order. Accepting the edit would let any crew write into any migrated order, and acknowledging it without that would lose it.

**The rest, fixed in 0.5.0.** The argument against former grants was wrong: for those 30 days the same credential can write the same edit with `new_edits=false`.
So `WriteWithoutHistory` applies them to a `_bulk_docs` document with a `_deleted` member, which RxDB always sends. A deletion with `_rev` has that form in every application,
so it is not applied. Its row is a `conflict`, after which RxDB reads the document and continues. The edit of a migrated order waits in the quarantine, as PouchDB's does.
Its row is `ok`: after any other, RxDB retries, because it cannot read the document.

Acknowledging every refused write in that way was rejected, since an application that never had the grant must see the error.
