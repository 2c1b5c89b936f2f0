# Bug 780: a pull refuses intact text attachments behind a proxy

**Found by** a tester model, with `pull_refuses_decoded_text_attachment.py`.

**How it shows.** If a proxy removes `Accept-Encoding`, a document with an attachment that CouchDB stores gzipped stays in `set_aside` with a digest mismatch.

**Cause.** CouchDB's digest covers its stored gzip bytes, and `downloadAttachment` compares it with the decoded ones.

**Fix.** If the digest covers an encoding and matches neither the received nor the decoded bytes, `verifyAttachment` compares the length.
CouchDB does not know the decoded length of an attachment that a client has uploaded gzipped, so for that the response's `ETag` must be the digest.

**Cost.** Behind such a proxy, damage that keeps the length is not detected. The digest cannot be recomputed, because Go's gzip encoder differs from zlib.

**Tests.** `TestPullAcceptsADecodedTextAttachment`, `TestPullRefusesADecodedAttachmentOfAnotherLength`.
