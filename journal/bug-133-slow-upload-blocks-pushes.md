# Bug 133: one slow upload made a server refuse other devices' pushes

**Found by** the tester model of clients and connectors.

**Symptom.** While 56 MB of one order were arriving slowly, every other push with a photo got 503.

**Cause.** The request reserved five times its largest document, inline attachments included, which was the whole memory budget.

**Fix.** That of [bug 129](bug-129-order-with-many-photos-stalls-push.md): attachments go to disk as they arrive, and reserve nothing.

**Test.** `TestUnfinishedInlineAttachmentHoldsNoRequestMemory`.
