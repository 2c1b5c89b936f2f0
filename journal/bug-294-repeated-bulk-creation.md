# Bug 294: a repeated creation added a false conflict to a reassigned order

**Found by** the tester model of the embedded API and the clients.

**Symptom.** A program that posts its list to `_bulk_docs` again got `ok` for an order that had left its channel, and generation 1 returned as a conflict. 0.3.0 answered `conflict`.

**Cause.** The fix of bug 130 took every creation by a former reader for RxDB's offline edit.

**Fix.** Only a document with a `_deleted` member starts a branch. RxDB's push sends its stored state, which always has one.
Comparing the content with the root's id would not do: an RxDB edit can restore the first content (bug 160), and a repeated creation can have a new timestamp.

**Test.** `TestRepeatedCreationOfAReassignedDocumentIsAConflictRow`. The tests of bugs 130 and 160 now send the member, as RxDB does.

**Cost.** Another client that creates with `"_deleted":false` still adds a branch.
