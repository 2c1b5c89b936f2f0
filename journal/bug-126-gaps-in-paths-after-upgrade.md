# Bug 126: a tablet keeps the gaps that 0.3.0 left in its paths (open)

**Found by** the tester of the fixes of sync, as the rest of bug 27. A tablet that caught up under 0.3.0 still shows that bug's false conflicts after the upgrade,
for the revisions that it skipped then, until a server with the path has merged either state.

**Cause.** Paths are outside the digest, so an equal state is never sent again.

**Test.** `TestTabletFillsGapsInItsPaths`, expected to fail.

**Not yet tried.** Request each document whose path is shorter than its generation and `revs_limit` once, with an empty have set.
