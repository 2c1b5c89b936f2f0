# Bug 1332: a sharded hub ignored former grants

**Found** by a tester model. After a credential was replaced by one that is read-only, reads `*`, or has no grant in the database, a sharded hub answered its offline edits with `forbidden`. PouchDB never repeats those, and without a write grant no pending record was kept. Plain hubs stored them.

**Cause.** A hub forwards the caller's access to a shard as JSON, where a nil list of channels becomes an empty one. `ListFormerAccess` compared it with the latest credential's by `reflect.DeepEqual`, which tells the two apart.

**Fix.** It compares the rights.

**Test.** `TestFormerGrantsApplyToAForwardedAccess`.

Another model read the fix, and found no fault.
