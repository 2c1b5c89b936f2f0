# Bug 134: a 503 during a depot's start ended RxDB's live pull

**Found by** the tester model of clients and connectors.

**Symptom.** The device got no further change, and had an unhandled `TypeError`.

**Cause.** RxDB retries a long poll whose body is not JSON, but ignores the status and takes any JSON for a feed.

**Fix.** A long poll with `include_docs=true` gets its 503 as plain text. Holding the request was rejected: it would be unauthenticated, and would keep a client from another server.

**Test.** `TestUnavailableLongPollWithDocumentsIsNotJSON`.

**Cost.** That one error has no JSON body.
