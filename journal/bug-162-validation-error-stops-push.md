# Bug 162: a validation function that threw an array stopped a whole push

**Found by** the second tester model of clients and connectors.

**Symptom.** Every `_replicate` answered 502, and valid documents never arrived.

**Cause.** CouchDB answers 500 to the whole `_bulk_docs`. The push bisected a request only after 400 and 413.

**Fix.** It also bisects after 500, if an empty request succeeds. A second 500 for one revision is that revision's failure.
Bisection now withholds a tombstone whose live leaf has failed.

**Tests.** `TestPushIsolatesARevisionThatFailsTheWholeRequest`.

**Cost.** Three requests for each level of the bisection, in each call while the document is invalid.
