# Bug 780: a pull refuses intact text attachments behind a proxy

**Found by** a tester model, with `pull_refuses_decoded_text_attachment.py`.

**How it shows.** If a proxy removes `Accept-Encoding`, a document with an attachment that CouchDB stores gzipped stays in `set_aside` with a digest mismatch.

**Cause.** CouchDB's digest covers its stored gzip bytes, and `downloadAttachment` compares it with the decoded ones.

**Open; no code was tried.**

**Test.** `TestPullAcceptsADecodedTextAttachment` is expected to fail.
