# Bug 911: a tombstone that PouchDB had carried raised a false alarm

**Found by** a tester model, with `pouchdb_tombstone_raises_false_alarm.js`.

**Symptom.** "A revision id had several contents", and two tombstones that nobody wrote.

**Cause.** PouchDB removes the attachments of every tombstone, and the comparison of contents included them.

**Fix.** Two tombstones of which only one has attachments are compared without them, and that one replaces the other, as an exact number does (bug 240).

**Option that lost.** Leaving attachments out of the content hash: it changes the ids of split children between releases, and servers would keep different attachments.

**Cost.** One more hash of each body in that case. A node of an earlier release still splits the revision.

**Test.** `TestStrippedTombstoneGetsItsAttachmentsOnEveryNode`.
