# Bug 249: a pull from CouchDB missed a deletion

**Found by** the tester model of the APIs. Between two pulls, CouchDB edited an order past its `_revs_limit` and deleted it. The order stayed live, and no conflict was listed.

**Cause.** A tombstone whose path meets no local leaf looks like that of a resolved conflict.

**Fix.** The pull passes on the feed's `deleted`. If the source has no live leaf and one remains here, that tombstone opens a delete conflict.

**Test.** `TestPullListsADeletionWhosePathIsPruned`.

**Cost.** None. A stock replicator's push carries no such flag, and neither does the retry of a refused tombstone.
