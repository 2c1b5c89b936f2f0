# Where the HTTP API departs from CouchDB

PouchDB 9.0.0's integration suite ran against Coppice and CouchDB 3.3.1. The [last section](#pouchdbs-integration-suite) has the counts and every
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

## Stock replicators on a busy or failing server

The `_revs_diff` bug showed that stock clients had met only quiet servers. We read what CouchDB 3.3.1's replicator and
PouchDB 9 treat as fatal, and ran each in both directions for 10 to 12 s, with up to eight writers on 40 to 60 skewed documents:
attachments, deletions, conflicts, compaction, and `kill -9`, SIGSTOP, old and empty disks, a connection limit of 16, an
invalidated cookie and a removed user. The regression tests are in `internal/httpapi/stock_replicator_test.go`.

| Finding | Decision |
|---|---|
| `instance_start_time` was constant. After a target was recreated, CouchDB's replicator wrote its checkpoint there and never resent the earlier documents. Against CouchDB it did | The value is an incarnation id. The epoch would not do: any change ends a `_replicate` job, and a restart loses nothing |
| After `coppice restore`, a stock replicator matches the old checkpoint by session id and resumes from the source's sequence, so it never resent what the backup lacked | A checkpoint is valid in one incarnation. Deleting all local documents would lose application data. PouchDB ignores `instance_start_time`, so the server's `uuid` changes too |
| With `revs_limit` 3, a revision was pruned between the feed and the fetch. `missing` ended CouchDB's pull in 4 of 4 runs | `latest=true` recognizes it by its fingerprint and returns the leaves that may descend from it: 0 of 4. Which of them does is no longer known, and an extra leaf is harmless to a replicator |
| CouchDB's replicator could not start with `coppice/channel`: it first reads the filter's source | An absent `_design/coppice` reads as a placeholder |
| CouchDB's stub of a text attachment has the digest of its gzip encoding. The 412 makes its replicator sleep 2 s and resend every attachment | Such a stub matches an ancestor's attachment by name and `revpos` |
| `_access`, which both clients store, an unnamed attachment, or an oversized body failed a whole `_bulk_docs` at every retry | `_access` is an ordinary member, and the other two are `forbidden` rows |
| Coppice's push reported a write failure when an attachment was replaced before it was sent: 18 to 52 per run | It pins the blobs when it reads the revision: none |

Left as they are:

- A document that leaves the credential's channels between the feed and the fetch ends CouchDB's job, within 30 reassignments.
  Its multipart parser accepts no empty answer, so only a fabricated document could prevent that. A restart loses nothing.
- CouchDB as the source, with `revs_limit` 3, ends its own replicator with `missing_doc`: 7 of 12 jobs between two CouchDBs in 25 s,
  against 0 of 12 between CouchDB and Coppice. One earlier job from such a source to Coppice ended too, probably for that reason.
- An unpaired surrogate, `"_attachments":null` or the id `_designer` stalls PouchDB's push, against CouchDB too.
- PouchDB stored the wrong bytes for 1 to 5 of about 45 attachments per run, and 1 or 2 against CouchDB: it fetches them without `rev`.
- With `revs_limit` 3 and hot documents on CouchDB, a push can find a revision pruned when it confirms it. That looks like a
  rollback and cost a new session, 8 times in one run. Since 244ab7d the same session offers the document again.

Two wrong guesses: answering 400 or 413 before a large request body has been read does not break CouchDB's replicator, and
it requests one revision per `open_revs`, so 2,000 leaves make no long URL.

## PouchDB's integration suite

The suite is `tests/integration` at the parent commit of PouchDB's tag 9.0.0, run with the npm release, `SERVER=couchdb-master`
and `COUCH_HOST` on loopback. The nine tests that address other hosts or ports are left out. That leaves 1,124 test cases with an
`http` adapter, counting each pair of adapters.

| Server | Pass | Need server-side JavaScript | Other failures |
|---|---|---|---|
| Coppice | 1,069 | 41 | 14 |
| CouchDB 3.3.1 | 1,122 | 0 | 2 (`5857 - GET ... latest=true`, which Coppice passes) |

| Reason | Cases | Tests |
|---|---|---|
| `validate_doc_update` is not implemented | 16 | `#2935 new_edits=false with single unauthorized`; `#2268 dont stop replication if` (three tests); `#3171 ... error message` (two); `#3070 Doc IDs with validate_doc_update errors`; `#3270 triggers "denied" events` (three) |
| JavaScript filters are not implemented | 13 | `Changes limit and filter`; `Changes with shorthand function name`; `Changes filter`; `#3606` with a filtered ddoc (two); `#3543`; `#3578` (two) |
| Views are not implemented | 12 | `Basic views`; `Concurrent queries` (not run: its failure aborts the file); `Changes limit and view instead of filter`; `#3609`; `#3606 - live repl with view`; `Test _conflicts key`; `doc count after multiple replications`; `test docs with reserved javascript ids` |
| Only leaves have bodies, as in CouchDB after a compaction | 8 | `Retrieve old revision`; `Get revisions of removed doc`; `Test opts.revs=true with rev other than winning`; `Test getAttachment with specific rev`; `Test getAttachment with diff revs and content`; `#2818 - revisions keep attachments (no compaction)`; `Compaction removes non-leaf revs (#2807)` and its `pt 3` |
| A local document with attachments is refused; CouchDB accepts it and discards them | 4 | `Test getAttachment for _local doc` (three); `Test attachments:true for _local doc` |
| An unknown member of an attachment is refused in a new edit; CouchDB discards it | 1 | `#3881 filter extraneous keys from _attachments` |
| Intermittent, and opens only local databases | 1 | `should emit closed even when destroyed (async #2)`, which passed in two of four runs |
