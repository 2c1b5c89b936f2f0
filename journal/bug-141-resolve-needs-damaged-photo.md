# Bug 141: `_resolve` got 412 if a losing leaf's photo was damaged on that node

**Found by** the tester model of clients and connectors.

**Symptom.** `missing_stub` for a request without stubs.

**Cause.** A resolution passes the other leaves' attachments like uploads, whose content had to be present.

**Fix.** A write may use any content that its document already refers to.

**Test.** `TestEditMayRenameAnAttachmentWhoseContentIsLost`.

**Cost.** None.
