# Bug 888: an empty depot with a manual link is up while it refuses tokens

**Open.** It is the remainder of [bug 883](bug-883-ready-while-refusing.md), which has the failed attempt: programs wait for `/_up` before they request the first sync.

**Rejected by reasoning.** The depot could pull the credentials once without a request, and be up after that. Tokens would then get 404 for every document, instead of 503.

**Test.** `TestEmptyDepotWithAManualLinkIsNotUp` is expected to fail.
