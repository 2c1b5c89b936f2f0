# Bug 805: documented request headers were refused

**Found by** a tester model, with `review/attachment_read_rejects_if_match.py` and `reports/cors_preflight_omits_documented_headers.py`.

**How it showed.** Reading an attachment with the revision in `If-Match` gave 412. A browser could not send `Content-MD5` or `Last-Event-ID`.

**Cause.** `http.ServeContent` compared the revision with the content's MD5. The preflight's list lacked the two headers.

**Fix.** A revision in `If-Match` selects the leaf, as it does for a write; any other tag stays a precondition. The list has every request header that a handler reads.

**Test.** `TestIfMatchSelectsTheRevisionOfAnAttachment`, `TestPreflightAllowsEveryDocumentedHeader`.
