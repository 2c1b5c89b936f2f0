# Bug 47: status reported failures that were not there

**Found by** the tester models of sync and of the documented limits.

**Symptom.** A server's restart made downloaded documents pending. A depot on a breaking link reported one crew's refusals to another. A push with CouchDB's protocol counted a stored revision as failed.

**Cause.** The ledger forgot the server's earlier epoch. A resumed session listed only the first refusals, and repeated its round of retries so soon that even that list was lost. `_revs_diff` hides a document that the credential may not read.

**Fix.** The ledger keeps earlier epochs if the pull's checkpoint is still valid. A depot gets the list in ranges, stays resumed meanwhile, and is asked for such a round once a minute. The script of the push passes with the connector's other fixes. Delaying rounds only while ranges were unsent failed: the depot listed 10 to 768 of 1,000 refusals.

**Test.** `TestRestartOfTheServerLeavesDownloadsUploaded`, `TestDepotLearnsEveryRefusalOnShortConnections` and `TestPushPassesARevisionThatTheTargetNeverLists`.

**Cost.** A capability. On a breaking link, more than 256 refusals are retried up to a minute later, or by the next one-shot sync.

**While the ranges arrive.** The depot reported the number of the rest to all clients. It now reports only the refusals whose ids it has, if the hub announces ranges.
That is what a cut-off depot does. Test: `TestOtherCrewCountsNoRefusalWhileItsDepotLearnsThem`. Cost: an author learns of its refusal only with that range.
