# Bug 278: a read raised a false damage alarm on an on-demand tablet

**Found by** the simulation, in seed 131014526.

**Cause.** One merge removed an undownloaded attachment and the next added it again. A read looked for the upstream marker between them, and for the reference afterwards. A reference without a file or a marker counts as lost.

**Fix.** The last check reads the reference and both markers under the document's lock.

**Test.** `TestReadDuringTheRemovalAndReturnOfAnAttachmentRaisesNoAlarm`.

**Cost.** None.
