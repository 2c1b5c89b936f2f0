# Bug 251: an edit made the hub's intact photo unreadable

**Found by** the tester model of histories, in two ways. An on-demand tablet's text edit passed through another site's depot. After a restore of the only hub, the new crew's on-demand tablet returned a lost reassignment.

**Cause.** Only a reader by the stored history could refer to a document's own content. For any other writer the search failed, and the hub wrote a missing marker over the reference that had its file.

**Fix.** After a failed search, content that the document has or retains counts for every writer whom the write rules admit. Its readers could open that content already.
Accepting it before the search would be faster, but would show a depot whether a foreign document has a digest.

**Test.** `TestEditThroughAForeignDepotKeepsTheContentOfTheOnlyHub`.

**Cost.** None. Such an edit still waits 10 s on the depot and 10 s on the hub.
