# Bug 130: an offline edit of a reassigned order stopped an RxDB device's push

**Found by** the tester model of clients and connectors.

**Symptom.** RxDB retried without end, and no later order arrived.

**Cause.** The order reads as missing, so RxDB creates it. That was a conflict, with a document that it could not read.

**Fix.** In `_bulk_docs`, a former reader's creation of such a document starts a branch, as it does on a node that has hidden it. The new crew sees a conflict, and keeps the order.

**Test.** `TestFormerReaderThatCreatesAReassignedDocumentStartsABranch`.

**Cost.** Each further edit of that order on the device is another branch, because RxDB gets no removal.
