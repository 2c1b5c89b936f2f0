# Bug 501: a hub gave a carried creation another identity

**Found by** `TestPromisesUnderFaults`, seed 1, under the race detector on a busy machine, at 645bb95f. After a partition the hubs refused order-039
of tablet-1 for good: "another document was created with the same id". No server had lost its disk. The record was not kept.

**Wrong guesses.** That it takes several creations, and that the record had passed an unlisted depot. The tablet's credential lists its only depot.

**Cause.** One creation is enough, so random ids did not avoid it. A depot without hubs creates an order and moves it. The next crew's tablet pulls it, and reaches a hub first.
Since 53cf2771, a hub took a creation that its sender does not read for that sender's own, with another author and without `IsReadByAuthor`.
The depot's copy, and every equal creation, was then another document. An unlisted depot had the same effect on any edit, because it hides its client's read grant.
`TestRandomHistoriesConverge` finds it as seed 143 of the workload `plain`, but runs only 40 by default.

**Fix.** A sender that may have pulled a document from this fleet cannot change its creation. If it is neither its author nor its reader, the push waits for the issuer's,
as one that follows an unknown move does. Former grants count as evidence of such a pull. Only a writer that reads none of the history still creates its own document.

**Rejected.** Issuing the claimed creation on the carrier's word lets a writer forge one that a later, genuine document merges with. Quarantining every foreign copy
ends replications with a write-only credential, which 0.4.0 accepted.

**Also in that run.**

- "cannot review the pending records: ... document not found": the other hub had deleted a record since the listing. The review now skips it.
- A tombstone of order-215 beside its descendant is probably an artifact. The run ended before it set `FinalReadsStart`, so every read counted as final,
  and the checker no longer allowed for a revision that two nodes have written. The log does not show whether two had.

## The first guess was a second defect

A tablet's creation through an unlisted depot did lack `IsReadByAuthor`, and so differed from an equal one. Setting the flag alone would be a hole: the depot could forge
a creation in a crew's channel, correct it to its own as the author, and receive the genuine document later. A creation that its author reads
is issued with the author's grants, and gives the depot no author's rights. Its move waits for a hub or a listed depot, like any other move by a roaming tablet.

A depot without the write grant `*` may not edit documents that it does not read, and a client with full access could merge with any creation. Through an unlisted depot both still create as mere writers.
