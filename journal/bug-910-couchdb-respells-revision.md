# Bug 910: a revision that CouchDB had respelled became a conflict

**Found by** a tester model, with `uppercase_revision_survives_deletion.py`.

**Symptom.** A document with an uppercase hash stayed live after its deletion on CouchDB.

**Cause.** CouchDB returns such a hash, and one of 16 bytes, as lowercase hexadecimal. Here those were two ids.

**Fix.** `_revs_diff`, replicated writes and a replicator's reads replace an unknown id by the stored one with the same CouchDB spelling (`revtree/spelling.go`).

**Option that lost.** Normalizing ids on input: PouchDB keeps the text and would show a false conflict, and stored uppercase leaves could not be edited.

**Cost.** One pass over the document's paths for each of those requests; not timed. Two servers that each get another spelling before they sync still show a conflict.
So can a document with over 16 leaves, if the id is only an ancestor of a losing leaf.

**Test.** `TestCouchDBSpellingNamesTheSameRevision`.
