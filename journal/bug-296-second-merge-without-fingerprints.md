# Bug 296: a reconsidered transfer brought no fingerprints

**Found by** reading `mergeAgain`, and reproduced with nodes in one process.

**Symptom.** A tablet pruned an edit that another had made identically, and mistyped a channel in between. The hub later showed that edit as a conflict, as in bug 26.

**Cause.** A server merges a refused transfer again under former grants, without superseded channels, or after an adoption. That batch copied only some of the session's settings, and not the demand for fingerprints.

**Fix.** It copies the whole batch, and clears what must differ.

**Test.** `TestHubGetsTheFingerprintsOfAReconsideredTransfer`. **Cost.** One more round trip for such a transfer with over `revs_limit` new edits.
