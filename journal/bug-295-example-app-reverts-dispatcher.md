# Bug 295: the example app undid a reassignment and a deletion

**Found by** the tester model of the embedded API and the clients.

**Symptom.** The new crew's `inspector sync` returned an order to its former crew. It also closed a delete conflict that nobody had seen.

**Cause.** `mergeNotes` resolved every conflict to the winner's body, with its `channels`, as the console did in bug 58.

**Fix.** The app leaves a delete conflict, or leaves with different channels, to the dispatcher. The Go manual states the rule.
It also skips a conflicted design document, whose refused resolution had failed every sync.

**Test.** `TestExampleAppWorksOfflineAndSyncs`.

**Cost.** Those conflicts need a resolution in the console.
