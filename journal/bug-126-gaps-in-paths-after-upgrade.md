# Bug 126: a tablet kept the gaps that 0.3.0 left in its paths

**Found by** the tester model of the fixes of sync, as the rest of bug 27. A tablet that caught up under 0.3.0 still showed that bug's false conflicts after the upgrade,
for the revisions that it skipped then, until a server with the path had merged either state.

**Cause.** Paths are outside the digest, so an equal state is never sent again.

**Fix.** The migration schedules one pass over the documents. A tablet requests each whose path is shorter than its generation and `revs_limit`, with a have set
that lists no leaf and stages its whole version vector. A server of any release answers that with every path and no known body. The position of the pass is stored, so it survives a broken link.

Refetch markers were rejected on paper: a pushed delta clears the marker without filling the gap.

**Test.** `TestTabletFillsGapsInItsPaths`.

**Cost.** The first sync after the upgrade downloads 17 bytes for each id on those paths, as a first sync does. A gap that this upstream has too stays.
