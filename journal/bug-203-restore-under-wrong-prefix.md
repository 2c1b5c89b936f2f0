# Bug 203: after a restore under a wrong prefix, the node never held its objects

**Found by** the tester model of the operator's tools. The node ran with the right prefix, and lost its photo once the backup's hold was released.

**Cause.** Since the fix of [bug 19](bug-19-needed-objects-deleted.md), `restore` wrote the hold and recorded it as written, whatever bucket it had reached.

**Fix.** The hold stays pending, so the node writes it again at its start. The restore also reads one object, and raises the damage alarm if it is absent.
Refusing that restore was rejected: after the loss of a bucket, the documents must still be restorable.

**Test.** `TestRestoreIntoAWrongBucketHoldsItsObjectsAtTheStart`.

**Cost.** A restored node lists its references once more.
