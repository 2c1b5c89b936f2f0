# Bug 882: a recovering hub answers from its empty credentials

A tester model found it with `recovering_hub_answers_from_empty_credentials.py`. Listings were empty, and a replaced depot token had the role of a tablet.

**Cause.** The node's own administrator is admitted in any state, and no route of users, credentials, keys, groups, providers or policies asked for a verdict. Nor did the reads of the quarantine.

**Fix.** The route table requires that verdict. A revocation still runs, because it only ends access, but answers 503 in place of 404.

**Test.** `TestIncompleteNodeRefusesEveryRoute`, `TestIncompleteNodeFailsEveryCommand`.
