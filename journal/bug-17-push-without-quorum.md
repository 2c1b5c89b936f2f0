# Bug 17: a push to a CouchDB cluster succeeded without the quorum

**Found by** the tester model of the known limits, with a shard map that names a stopped node. The push reported success with one of two copies stored.

**Cause.** The connector waited for a 202, but CouchDB 3.3.1 answers 201 to `new_edits:false` whatever its quorum. It does answer 202 to a local document, and that was ignored.

**Fix.** The checkpoint write that follows each page needs its quorum. If `_shards` shows shards on different sets of nodes, one more local document is written
to each set. A 202 sets the existing mark, so the changes are sent again once the cluster is whole.

**Test.** `TestPushFailsWhileAShardLacksItsQuorum`.

**Cost.** One request for each page, and one for each set of nodes. A push fails while any shard lacks its quorum.

**Left.** A node that is away only between a page's write and the probe goes unnoticed; CouchDB's own repair then copies the page to it.
