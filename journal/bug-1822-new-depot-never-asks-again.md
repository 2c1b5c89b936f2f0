# Bug 1822: a new depot answered 503 for good after its first sync with a starting hub

**Found** by a tester model on separate processes, while it tested the fix of [bug 1500](bug-1500-empty-depot-with-only-credentials.md), which caused it. It was never released.

**How it showed.** A fleet has no order yet, and a new depot with two upstreams starts before its hubs restart. It synced with a hub that still awaited its witness.
The depot and its new tablets then answered 503 to listings and absent ids until it reconnected, although both hubs served. It showed in 5 of 6 runs.

**Cause.** An open session does not tell when its server becomes complete, so the readiness machine requests further pulls. The link skipped them while the verdict refused nothing,
and the refusal of bug 1500 is not part of the verdict. A hub with orders starts a recovery, which is.

**Fix.** The link also pulls while the verdict has `AwaitsFirstSync`. Six of six runs then passed.

**Test.** `TestEmptyDepotServesOnceItsHubHasAWitness`.

A tester model then started a new depot before its hubs, also behind another depot and behind gateways. It served each time.
