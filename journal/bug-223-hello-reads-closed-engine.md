# Bug 223: a Hello during a close of the store crashed the node

**Found by** the simulation (seeds 122002154 and 122012448), after the second fix of [bug 33](bug-33-rollback-with-full-epoch-log.md).

**Symptom.** The panic `pebble: closed`.

**Cause.** `NoteContact` read a key without acquiring the engine.

**Fix.** It acquires the engine. The other new read, in `truncateEpochs`, runs only while the store opens or creates a database.

**Test.** `TestNoteContactFailsAfterClose`.

**Cost.** None.
