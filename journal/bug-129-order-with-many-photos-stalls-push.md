# Bug 129: one order with about 68 MB of photos stopped a PouchDB device's push

**Found by** the tester model of clients and connectors.

**Symptom.** Every `_bulk_docs` with that order got 413, so no later order arrived either.

**Cause.** PouchDB sends all attachments inline with each edit, and the JSON decoder had to hold the whole document, which was limited to 90 MiB.

**Fix.** A reader in front of the decoder stores each `data` of 16 KiB or more as it arrives, and leaves an empty string. The limit counts only the rest.

**Test.** `TestBulkLimitExcludesInlineAttachments`.

**Cost.** Each byte of a `_bulk_docs` request is scanned once more.

**Left.** A request is still limited to 4 GiB.
