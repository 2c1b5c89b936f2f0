# Bug 308: behind an emptied depot, a reader kept a reassigned order

**Found by** the tester model of histories.

**Symptom.** An order left a channel that an offline tablet may only read, and its only depot got an empty disk. The tablet showed the order for good, and each sync failed.

**Cause.** A first sync omits past removals, so the depot had no record. A writer's stale state reaches the hub, which repeats the removal, but the depot refused the reader's.

**Fix.** A depot that refuses a document of which it has no record requests it from its upstream in the next round, and stores a confirmed removal as an eviction marker. The marker has
the channel history that the upstream states. Taking it from the client was rejected, since a history grants access.

**Test.** `TestReaderLosesAReassignedDocumentBehindAnEmptiedDepot`, also with a document that is large enough to be staged, which the first fix missed.

**Cost.** One request upstream for each such refusal, for at most 4,096 ids at a time. The tablet's syncs fail until the answer, which takes up to a minute, and needs both hubs.
