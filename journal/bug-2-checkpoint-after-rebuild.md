# Bug 2: a rebuild left the checkpoints of the CouchDB connector valid

**Found.** The tester model of the clients. After a repair, a pull reported success without the lost documents, and a push skipped writes made after the
repair.

**Cause.** The connector keeps its checkpoints in `_local` documents, which a rebuild copies. The rebuild can also lower the sequence below a
checkpoint.

**Fix.** The local checkpoint names the database's incarnation, and counts in no other. The remote ones have the members of a stock replication log,
which every release of the server hides after a loss. The server also recognizes the former shape, and treats a checkpoint without an incarnation as
missing.

**Tests.** `TestNewIncarnationInvalidatesTheCheckpoint`, for both sides and directions.

**Cost.** The first `_replicate` with CouchDB after the upgrade compares the whole feed, which also copies what was skipped earlier.
