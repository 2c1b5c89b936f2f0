# Bug 821: an idle session merged one more batch from a revoked server

**Found by** a tester model: `open_session_takes_batch_from_revoked_hub.py`.

**Symptom.** A user that a revoked hub created 5 s after its revocation reached a depot, and a document reached the other hub.

**Cause.** An outgoing session checked its server at the Hello and at each progress. An idle one has no progress until it has merged a batch. A depot's sessions for documents checked nothing.

**Fix.** Each outgoing session of a hub or depot watches `_auth`, and closes its connection when its server is revoked. A depot now also refuses to sync documents with such a server.
For a further database, the server may belong to another fleet with equal names, so the check applies only if `_auth` has the key of its token.

Renewals, password checks and questions about history skip a server whose last name is revoked: a depot had passed its clients' tokens to it.

**Cost.** One goroutine for each outgoing session of a server. A depot leaves an upstream whose token was replaced until the new one is installed; that upstream answers 503 anyway once it knows.

**Tests.** `TestRevocationEndsTheIdleSessionsOfADepotWithThatHub`, `TestRevocationEndsTheIdleSessionsOfAHubWithThatPeer`.

A tester model found that this also stopped renewals behind the only hub, which serves without a token, once its unused credential was revoked.
An upstream's name is now stored only if it states a credential, which is also when a session is refused. `revoked_only_hub_ends_renewals.py` passes; that case has no Go test.
