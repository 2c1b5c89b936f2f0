# Bug 782: a push sends attachment parts without headers

**Found by** a tester model, with `pushed_attachment_part_has_no_name.py`.

**How it shows.** express-pouchdb 4.2.0 parses the part as the document, and its process exits. CouchDB matches parts by order and is not affected.

**Cause.** `sendWithAttachments` writes no `Content-Disposition` or `Content-Type`.

**Open; no code was tried.**

**Test.** `TestPushNamesEachAttachmentPart` is expected to fail.
