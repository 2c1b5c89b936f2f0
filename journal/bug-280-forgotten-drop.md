# Bug 280: a tablet kept its own creation outside its subscription for good

**Found by** the simulation, seed 131041729. A tablet created an order in a channel that neither it nor its depot holds. The depot forwarded and dropped it, and then
forwarded and dropped another tablet's state of that id. The first tablet's later syncs were complete, and it still showed its stale copy.

**Cause.** A hub answers a depot that may not read a document with the depot's own version vector. A push replaces the depot's eviction marker, so the next marker
had only the second echo, which does not cover the first tablet's edit. That tablet's upload was acknowledged, so it never repeated it.

**Fix.** The refetch marker keeps the replaced evicted version if two hubs had confirmed it. A drop by a removal that names no channel adds it to the new eviction marker.
Repeating the upload was rejected on paper: two manual tablets would replace each other's marker without end.

**Test.** `TestAuthorDropsADocumentThatItsDepotHasDroppedTwice`.

**Cost.** One more version vector, under a new flag, in the refetch marker of a document that has replaced an eviction marker.

**Limit.** The confirmation of a single hub is not carried over, because a restore may have undone it. A depot then retains a forwarded state for 30 days, and so covers its author for that long.
