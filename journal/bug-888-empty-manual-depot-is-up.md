# Bug 888: an empty depot with a manual link is up while it refuses tokens

It is the remainder of [bug 883](bug-883-ready-while-refusing.md), which has the failed attempt: programs wait for `/_up` before they request the first sync.

**Rejected by reasoning.** The depot could pull the credentials once without a request, and be up after that. Tokens would then get 404 for every document, instead of 503.

**How it showed.** Its own admin needs no record, and got 404 and empty listings for documents that exist. So it was with a continuous link that had reached no upstream.

**Cause.** An empty depot that knows of no documents counted as a new one.

**Fix.** A fleet's depot refuses listings and the absence of a document until its first sync, or with a continuous link until it has credentials. It still creates documents.
`/_up` stays 200 with a manual link, as documented: it tells that the node accepts the request for a sync. Every other answer is then right, or 503.

**Cost.** The admin of a new manual depot must sync before it can list documents.

**Test.** `TestEmptyDepotDeniesNoDocumentBeforeItsFirstSync` checks the answers of a real depot. It replaces `TestEmptyDepotWithAManualLinkIsNotUp`, which demanded the failed attempt.

**A tester model** interrupted the first sync of manual and continuous depots at four offsets, and restarted them. All answered 503. A depot that gets only its credentials does not: [bug 1500](bug-1500-empty-depot-with-only-credentials.md).
