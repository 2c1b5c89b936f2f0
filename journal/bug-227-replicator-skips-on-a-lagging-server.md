# Bug 227: CouchDB's replicator skipped a document that a lagging server lacked

**Found by** the tester model of the fix of bug 77, which caused it. No release has it.

**Symptom.** CouchDB pulled through a load balancer. One hub's feed listed an order, and the fetch reached a hub that did not have it yet.
`_replicate` returned 200 and checkpointed past the order, and later calls did not copy it.

**Cause.** `open_revs` answered that replicator with a local document instead of "missing" whenever the reader could not see the document.

**Fix.** That answer is removed, with its two tests. Limiting it to documents that have left the reader's channels is not safe either:
the server may lack the document's return, and a fetch does not tell which feed listed the revision.

**Test.** `TestLaggingServerReportsARevisionAsMissing`.

**Cost.** That part of bug 77 is open again: a call fails and must be repeated, but loses nothing.
