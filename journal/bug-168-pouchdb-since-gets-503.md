# Bug 168: PouchDB's first replication with `since` failed with 503

**Found by** the second tester model of clients and connectors.

**Symptom.** A one-shot push or pull with `since: 0` failed once.

**Cause.** With that option PouchDB reads the missing checkpoint once and writes it, which the fix of bug 132 takes for a push that has lost its checkpoint.

**Fix.** A checkpoint at sequence 0 claims nothing, and is accepted.

**Tests.** `TestPouchDBReplicationStartsWithSinceZero`.

**Cost.** None.

**A pull with a positive number.** The refusal is now 412 instead of 503. PouchDB takes a 4xx from its source for a read-only one and goes on, and a push restarts as before.
Test: "a first pull starts at an integer since" in `extensions.test.js`. Cost: that pull leaves no checkpoint on the server, so the next one without `since` starts from the beginning.

**Open.** A push with a positive number as `since` still fails once: its checkpoint requests equal those of a push that outlives a restore. `TestPouchDBPushStartsWithPositiveSince` is
expected to fail. The fix of bug 132 stays, because that bug lost data.

Two other signs were rejected on paper. A push that continues has usually sent `_revs_diff` to this incarnation, but not if the app slept between its `_bulk_docs` and its checkpoint.
One that starts has just read the database's information, but so has the pull of the same `sync` after a restore. Each would trade one failed call for a rare permanent loss.
