# Bug 160: a former crew's write was acknowledged and not stored

**Found by** the second tester model of clients and connectors.

**Symptom.** A write without `_rev` that restored a reassigned order's first content got `ok`, and added no leaf.

**Cause.** The fix of bug 130 derived the branch's id from its content alone. That was the id of the order's root, or of a branch that had been resolved.

**Fix.** `Handle.WriteBranch` selects the id in the write's transaction. Half of it is random. The other half identifies the content, so a repeated request finds its leaf.

**Tests.** `TestFormerReaderWriteOfSupersededContentIsStored`.

**Cost.** A request that is repeated after the resolution, or at a server that lacks the first branch, adds a second one.
