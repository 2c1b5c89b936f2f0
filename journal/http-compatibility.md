# Where the HTTP API departs from CouchDB

PouchDB 9.0.0's integration suite ran against Coppice and CouchDB 3.3.1. `docs/compatibility.md` has the counts and every
exception. These are the decisions behind them.

| Finding | Decision |
|---|---|
| Eight tests read the body of a superseded revision | Not supported. CouchDB keeps those bodies only until its next compaction, so no client can rely on them, and here they would enlarge every record that a catch-up reads |
| A replicator fetches attachments after the document, by revision, and an edit can come in between | A superseded revision still serves an attachment that a descendant leaf has kept unchanged |
| CouchDB accepts a local document with attachments and discards them; four tests expect that | Refused with 400. Acknowledging data and dropping it is worse than an error |
| Two tests use ids of about 1,300 bytes | The first limit, 1,024, was a wrong guess. It is 2,048 |
| A filter that no design document defines got 501; three tests expect 404 | 404, with a reason that also says that JavaScript is not run |
| The suite sends `Authorization: Basic: ...` to `GET /` | An unknown scheme counts as no credentials |
| PouchDB rewrites `filter=_channel` to `_channel/_channel` | The filter is also spelled `coppice/channel` |
| A stored `validate_doc_update` would never run | An interactive write gets 501. A replicated one is stored, so that a migration loses nothing |
| A stock database may hold a document that breaks a rule of Coppice, such as `"channels":"x"` | At first the whole `_bulk_docs` failed, which would stall that replication for good. With `new_edits:false` it is now one `forbidden` row, which both replicators report and pass |
| PouchDB pushes 100 documents with all their attachments inline, and does not halve a batch on 413 | `_bulk_docs` is decoded one document at a time and attachments go to disk at once, so the 128 MiB limit applies to one document, not to the batch |
| CouchDB's continuous replicator repeats an id in `_revs_diff` when a document changes twice within a batch | Strict JSON answered 400, which ends that replication. The existing test hit it in 3 of 46 runs on a saturated machine; one that edits four documents in a loop hit it in its first run. The arrays are now combined |

Mango selectors were compared with CouchDB on the 35 cases in `internal/selector/selector_test.go`. The non-obvious rule is
that negation is pushed down to the operators, so `{"$not":{"n":1}}` does not match a document without `n`.

A failure in a `mocha` hook ends the whole run: the first run stopped after 746 of 1,943 tests and showed 10 failures. Run one
process per file, and compare the number of tests with CouchDB's.
