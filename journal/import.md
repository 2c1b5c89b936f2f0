# Importing other tools' exports

`import` read one document per line. Given an `_all_docs` response, its rows, a `_bulk_docs` body, a change feed or a
pouchdb-dump, it stored the wrapper objects under generated ids and reported success. It also removed `_rev`, so every imported
document conflicted with its original as soon as a device pushed that.

## Telling a wrapper from a document

| Option | Outcome |
|---|---|
| A `--format` flag | The default would still misread. Rejected |
| Decide by the first line | Fails for indented JSON and for concatenated pages of `_find` |
| Decide for each object by its set of member names | Chosen. With `_id` it is a document. Without, it is a wrapper if its names are those of a known one, an error if it only resembles one, and else a document |

The last member can decide (`{"rows":[...],"_id":"a"}`), which conflicts with streaming. A list is therefore buffered until it
exceeds 8 MB, the limit of a body. From there it cannot be part of a document, and is streamed.

Output of the real tools corrected three guesses:

- couchbackup 2.11 writes `contentType`, not `content_type`, so every photo would have become `application/octet-stream`.
- With `att_encoding_info`, CouchDB marks inline data `"encoding":"gzip"` although it is decoded, and its digest covers the
  encoded bytes. Neither can be checked against `data`.
- couchbackup omits attachment data by default, and `_find` always. Storing such a revision without its photos would stop a
  later replication from fetching them, so it is refused.

Of 71 generated variants of three exports, two were misread: a couchbackup header with one member more or less became a
document. Headers are now recognized by their marks alone. A first rule also took `{"id":"wo-1","docs":[{"name":"plan.pdf"}]}` for
a result of `_bulk_get`.

## What `_rev` without `_revisions` means

Three uses compete: moving documents to another database, editing an export and importing it back, and repeating an import.

| Option | Failure |
|---|---|
| Always `new_edits=false` | An edited line is silently ignored, because its revision is known |
| Always the parent | An empty database refuses every line |
| Remove it if the id is new (the first design) | False conflicts with the source's devices |
| Store any unknown revision as a leaf | A second, later export makes a false conflict of every document that changed in between |
| Keep it if the id is new; compare the content if it is a leaf; else refuse | Chosen |

The comparison matters: without it, repeating an interrupted import gave every document a new revision, which conflicts with
the next edit from a device. An older revision on a device still conflicts, because nothing links it; the command counts
those documents. A line with `_revisions` is compared too, so that an edit of it is refused instead of ignored.

## An edited line in another database

Export, edit, import into a staging database, replicate back: the staging database stored the edit under the exported `_rev`, the
origin knew that id as an ancestor, and the edit vanished. 0.1.0 removed `_rev`, and so kept the edit as a conflict.

| Option | Failure |
|---|---|
| Verify the id against the content | The hash covers the parent, which the line lacks, and an id from a stock peer never verifies |
| Store every line as a child of its `_rev` | Safe, but each unedited line conflicts with the origin's next edit |
| A new member such as `_checksum` | CouchDB and earlier versions refuse the line |
| A checksum as the value of `_revs_info`, which all of them ignore; on a mismatch, store a child (chosen) | Other tools' exports have none, so an edit of those is still undetectable |

The checksum is the id that the line would get as an edit of its revision, so the child needs no second hash. Numbers count by their
text: a tool that rewrites `1.50` causes a needless revision, whereas comparing floats would miss an edit of a large integer.

An edited line without a checksum is safe wherever its revision is still a leaf: `import` stores a child or refuses, and replication keeps both
contents. It is lost only if the origin has extended that revision. No rule can close that case: an id that does not match its content is
either an edit or any revision of CouchDB, and the hash has no mark that tells them apart. Guessing from the file's other lines would give each
unedited stock revision a child, and so a false conflict with every offline edit of it.

A second attempt looked for evidence elsewhere. Only the last option was built.

| Option | Failure |
|---|---|
| The origin verifies a superseded leaf against the parent on its own path, and keeps it on a mismatch | Every stock revision that reaches two nodes becomes a false conflict |
| The same, only for a leaf that `import` has marked | Every offline edit of an imported CouchDB revision still does. The mark also needs a new kind of dot, which earlier releases take for a defect |
| The same, only if the origin has written every revision itself | Exact, but never true once a tablet has edited the document |
| Put a mark and a content hash into new ids | Exact for future revisions. But identical edits on 0.2.0 and on this release would conflict, and 64 bits of the hash would remain |
| Refuse a file in which only some ids verify | Refuses every backup of a database with stock writers, and misses a file in which all lines were edited |
| **Verify each id whose parent is known, count the others on standard error, and store them as children with `--edited`** | The default still keeps the id, so a user who ignores the message loses the edit |

The count is not in the JSON result, which programs compare whole.

## Rows of a feed, and resumed backups

A continuous feed repeats an id. Consecutive rows became two leaves, and other repeats were refused, which kept the oldest. Linking the
rows as parent and child would invent ancestry: the later row may be another branch, and the invented path would erase the first on
every replica. So only the last row is stored. A stream cannot be read twice, so rows wait in a temporary file.

couchbackup writes its resume marker directly after the interrupted line, possibly inside a string. The decoder then fails at the marker,
after it, or not at all, depending on the offset. The marker is therefore found in the bytes, before the decoder, which is then reset.

## Cost

100,000 documents of 1.9 KB with `_rev`, from a file into an empty database on loopback; three alternating runs on a busy
32-core machine. The figures are the client's.

| Reader | Input | Wall time, s | CPU time, s | Peak memory, MiB |
|---|---|---|---|---|
| Lines, parsed in parallel (d3e9d77) | JSON Lines, 192 MB | 2.28, 2.15, 2.36 | 5.07, 4.66, 5.29 | 76 |
| One JSON stream | The same | 2.89, 2.73, 3.05 | 4.23, 3.97, 4.63 | 68 |
| One JSON stream | `_all_docs` on one line, 202 MB | 4.39, 4.40, 4.39 | 6.94, 7.02, 7.02 | 73 |

A JSON stream cannot be split without parsing it, so JSON Lines take 27% longer. One reader for all formats was worth that.

## Regaining the speed of 0.1.0

The sentence above was wrong: a stream can be split optimistically. An export is a sequence of values, so if the sections between some
line breaks are each valid, the whole is. If one is not, a serial pass decides and finds the line number. Only the validation is split.

100,000 documents of 1.7 KB without `_rev`, in memory, 8 processors each for client and server; three alternating runs on a 32-core
machine with a load of 28. `_bulk_docs` has four clients with 500 documents a request.

| Build | Import, wall s | Its client CPU, s | `_bulk_docs`, wall s | Its server CPU, s |
|---|---|---|---|---|
| 0.1.0 | 4.34, 2.94, 2.43 | 5.3, 5.3, 5.1 | 1.99, 2.29, 1.77 | 10.6, 11.6, 10.2 |
| 0.2.0 | 8.00, 4.27, 3.92 | 5.9, 4.5, 4.3 | 3.47, 2.31, 2.16 | 14.3, 12.8, 11.9 |
| 0.3.0 without codebooks, serial validation | 6.25, 3.27, 3.51 | 5.7, 4.0, 4.3 | 3.68, 1.71, 1.65 | 9.4, 7.4, 7.0 |
| The same, parallel validation | 3.00, 2.55, 2.47 | 4.9, 4.9, 4.7 | 2.27, 1.66, 1.66 | 8.7, 7.4, 7.3 |

The plan for `_bulk_docs` was to restore our own canonical JSON, whose removal cost 14%. Without codebooks the server already takes 0.64
to 0.82 of the CPU time of 0.1.0, so those 158 lines stay deleted.

The checksum makes `export` parse and hash each line: 3.1 s of CPU instead of 0.65, and 3.2 s of wall time instead of 2.4. In concurrent
batches it takes 4.2 s of CPU and 2.1 to 2.3 s, against 2.1 to 2.7 s for 0.2.0 in the same runs, because the server is then the limit.
