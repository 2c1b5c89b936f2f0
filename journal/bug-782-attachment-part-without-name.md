# Bug 782: a push sends attachment parts without headers

**Found by** a tester model, with `pushed_attachment_part_has_no_name.py`.

**How it shows.** express-pouchdb 4.2.0 parses the part as the document, and its process exits. CouchDB matches parts by order and is not affected.

**Cause.** `sendWithAttachments` writes no `Content-Disposition` or `Content-Type`.

**Fix.** The push and the server's own multipart responses share `document.FormatPartHeader`. express-pouchdb then stored the revision, but answered with an array, which the push now accepts.

**Tests.** `TestPushNamesEachAttachmentPart`, `TestPushAcceptsAnArrayAsTheReplyToAWrite`.
