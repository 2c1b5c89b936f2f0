# Bug 1370: one damaged body in CouchDB keeps its neighbours from a pull

**Found by** a tester model, which changed four bytes of one body in the file of a CouchDB 3.3.1.

**How it shows.** None of 20 documents arrives, in any number of calls. All 20 are set aside with `file_corruption`.

**Cause.** CouchDB's `_bulk_get` answers every reference in a shard with `internal_fabric_error` if it cannot read one of them. The pull took each row for the failure of its own revision, and the next call repeated the same request.

**Fix.** At the first such row, `streamBulkGet` requests the remaining references in halves. 19 documents arrive, and the damaged one is set aside.

**Rejected by reasoning.** Retrying the failed rows after the response: a tombstone could then be stored before the failure of its document's live leaf is known.

**Cost.** About two requests per halving for each damaged revision, and two per revision if a whole shard fails.

**Test.** `TestPullIsolatesARevisionThatFailsItsWholeShard`.
