# Bug 881: a hub with a manual link serves an empty disk

A tester model found it with `empty_manual_hub_serves_as_complete.py`. It answered 404 for its own write, and accepted a second creation.

**Cause.** Only the checking phase, which a manual link omits, acted on an empty disk.

**Fix.** The rule now holds for both kinds of link.

**Cost.** A new hub with a manual link to peers needs a sync before it serves.

**Test.** `TestEmptyHubWithAManualLinkWaitsForASync`, and the manual cases of `TestIncompleteNodeRefusesEveryRoute`. Two tests of discards gave their first hub no database of credentials, which every real hub has, and now do.
