# Bug 204: two restored hubs answered 503 for good

**Found by** the tester model of the operator's tools, as a remainder of [bug 107](bug-107-restore-loses-key-of-renewal.md).

**Symptom.** Each hub's token had been renewed with a key that the backups lacked. Both ran and reached each other, and neither caught up.

**Cause.** A link tried its earlier tokens only after a 401, and a recovering hub answers 503 for an unknown key.

**Fix.** The link of `_auth` also tries them after that 503. It works with hubs of earlier releases, whose answer is the same.

**Test.** `TestRestoredHubsReturnToEarlierTokensWhileTheyWaitForEachOther`.

**Cost.** A server with tokens of several keys makes one more connection for each, in every attempt, while its source catches up on credentials.
