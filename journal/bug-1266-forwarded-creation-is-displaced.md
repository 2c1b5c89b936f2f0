# Bug 1266: a forwarded creation is displaced, and still counts as uploaded

**Found by** seed 812001065, after the fix of [bug 1264](bug-1264-accepted-record-hides-a-displacement.md).

**How it showed.** A depot only forwarded a tablet's creation. One hub accepted it, and it then lost to the other hub's creation of that id. The tablet counted it as uploaded, although only the quarantine had it.

**Cause.** The depot requests the removal of what it has forwarded, and the hub answered with `Removal.IsDisplaced`. A node without a state of the document ignored that answer.

**Fix.** The depot notes the id, and gives the same answer to a client that names a forwarded push. The client uploads it again, and a hub judges it.
The note is in memory, because the depot's stored request repeats the answer after a restart.

- The repeated push gets a record with another id. With the first id, the depot accepted it from the eviction marker of the first record.
- The depot does not refuse the push itself. Its request unites all forwarded pushes of the id, and one may be an edit of the winning creation. It stops asking for a push that the hubs have accepted again.

**Cost.** One more upload for each forwarded push of such an id, and a second record in the quarantine. After a restart of the depot, the author of an accepted push may repeat it in each sync until the displaced record is released or discarded.

**Tests.** `TestAuthorOfAForwardedCreationLearnsThatItIsDisplaced` and the four that follow it in `displacement_test.go`.

A tester model released and discarded the record before and during the repeated upload, and restarted the depot. The author's status was right in each case, and the author of an accepted push repeated it once after a restart. A discard before the author's next sync is followed by a new record.
