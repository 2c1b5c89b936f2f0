# Bug 820: queries, downloads and uploads outlasted their credential

**Found by** a tester model: `revoked_credential_query_continues.py`, `revoked_credential_download_continues.py` and `rejected_depot_completes_open_transfers.py`.

**Symptom.** A `_find` and a selector feed answered 200 up to 9 s after the revocation, with a body that was written later. An on-demand depot completed a download and stored a `COPY`.
A depot that refused every credential completed open transfers.

**Cause.** Each handler had to ask for a bound context, and seven did. The response checked the credential only after 64 KiB, and never the node's verdict.

**Fix.** `dispatch` replaces the request's context with a bound one before any handler runs. A query's response is checked before its header and each window, which also covers a handler that ignores its context.
The error of a cancelled handler is replaced by the reason: 401, or 503 if the caller may repeat the request.

Three exceptions are deliberate. A stored write gets its result, because a 401 would tell the client that nothing was stored. Its wait for a second copy is not cut short, because a change of groups
also ends the binding. An idle feed ends with its last sequence, as before.

**A failed first version** checked before the header and again before the first window. Seed 9 of the `-authentication` simulation revoked a token between the two, and got a header without a body.

**Cost.** Each authenticated request registers a binding and a deadline.

**Tests.** `TestEndOfAccessCancelsEveryRoute` and `TestNoQueryAnswersAfterTheEndOfAccess` take every route of the router through ten ends of access.
