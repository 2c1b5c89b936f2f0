# Refusing input that would have no effect

Handlers read the parameters that they knew and ignored the rest. `startkey_docid=b` listed from the start, `channels=x` without
`filter` returned every channel, `force=yes` meant false, and a misspelt `doc_ids` replicated the whole database.

## One check

| Option | Outcome |
|---|---|
| A check in each handler | A new handler would be lenient until somebody remembered |
| Record what a handler reads, and refuse the rest afterwards | Needs no table, but the write has happened by then |
| A table of each route's input, checked before the handler (chosen) | A route without a row accepts nothing, so a forgotten row fails the route's first test |

JSON bodies pass one decoder, which refuses unknown members. A test sends an unknown parameter, an unknown member and a wrong
value of each typed parameter to every route.

The change nearly disabled a security test. It sent one query with every revealing parameter to every route, and would have
stopped at the 400. Each route now gets its own query.

## What stock clients send

CouchDB ignores unknown input, so its clients are careless. We read the requests of PouchDB 9, nano 11 and Kivik 4, and ran
those and couchbackup and CouchDB's replicator.

| Finding | Decision |
|---|---|
| PouchDB sends the `query_params` of a filter function that it runs itself, under any names | A `_changes` request of that shape may have unknown parameters. This is the one hole that remains |
| PouchDB adds `_nonce` in old browsers | Accepted, with jQuery's `_`. Not every name with an underscore: `?_rev=` is a likely mistake |
| Kivik sends `doc_ids` without `filter` | An argument selects its filter |
| `w=2` asks for a second copy, which a node does not make | Only `w=1` is accepted |

18 files of PouchDB's integration suite, 1,001 cases with the local ones, ran against d3e9d77 and against the strict server:
934 and 933 passed. The new failure, #3881, expects unknown members of an attachment to be discarded. A replicated revision
may still have them, because refusing it would lose a device's edit.

A wrong guess: the code said that CouchDB sorts a key that is not a string before every id, and we expected view collation.
CouchDB 3.3.1 does neither. It ignores the bound, so `key=1` lists the whole database. Such a bound is accepted only where
ignoring it is also what it means.

## Commas in channel names

`channels=a,b` is two channels or one, and PouchDB escapes the comma in both cases.

| Option | Problem |
|---|---|
| Refuse the name everywhere | Stored documents would stop syncing |
| Read it as one channel if that exists | Whoever creates `crew-1,crew-2` silently redirects other clients' feeds |
| Select the parts and every run of them | Delivers channels that were not asked for, with a quadratic number of cursors |
| Refuse only to start such a channel, add a JSON array form, and refuse a list that is also a channel (chosen) | An app that generates such names must change |

## Environment variables

An error for every unknown `COPPICE_*` variable would stop each pod beside a Kubernetes service named `coppice`, which defines
`COPPICE_PORT` and `COPPICE_SERVICE_HOST`. So only a name that resembles a setting is an error, and any other is named in a warning.

## Files as people save them

Generated variants of a device list (50), a configuration file (28) and a token file (10) found no misreading. They found one
poor refusal: a token followed by a line of spaces was reported as an unreachable server. A list with an extra column is now
refused on purpose, because `rol` or `upstreams` cannot be told from `remarks`.

## What a second reading found

| Finding | Decision |
|---|---|
| The exception for PouchDB covered every request with `include_docs`, `since` and `limit`, the commonest hand-written one, and there `channels=x` returned every channel. It did not cover a filter function with `doc_ids` or `selector` | Match PouchDB's parameter order. Its headers are those of most JSON clients, so they separate nothing |
| `--database a --database b` served only `b` | Refuse a second value only for flags that name an operand. Scripts append `--listen` or `--revs-limit` to override a default |
| A service named `coppice-http` defines `COPPICE_HTTP_PORT`, which resembles a setting | Its `_SERVICE_HOST` variable identifies the service |
| A writer with a wider write grant than read grant could not edit a document in a channel with a comma | The document's own channels count as used |
| `import` skipped a document with `db_type`, `db_info` and a late `_id`, and took four times the CPU time for any late `_id` | Parse first, and decode members only without `_id` |
| #3881 | Still refused: accepting would discard a member such as `caption` or `content-type` |

## The rule was wrong for CouchDB's endpoints

0.2.0 shipped the rule above and broke clients that we had not run. RxDB sends `"deleted":"ok"` to `_all_docs` and uploaded nothing.
CouchDB's replicator repeats its options in the body of `_bulk_get`, and after the 400 silently fetched each document alone, so the
interoperability tests passed. The guess at PouchDB's parameter order returned every channel for one order in 24.

| Option | Outcome |
|---|---|
| Add each reported name to the table | The set is open: PouchDB and nano send whatever an app passes |
| Ignore unknown input everywhere | `force=yes` and a misspelt grant would be silent again, on endpoints that no stock client calls |
| Two tables: CouchDB's routes ignore, ours refuse (chosen) | The guess, the check of two values and the error for attachment members are deleted. A misspelt member of `_replicate` is named in `warnings` |

About 150 unusual requests went to CouchDB 3.3.1 and to Coppice. They corrected these guesses:

- The last value of a repeated parameter applies, and `key` sets both bounds at its position, so the query must be read in order.
- For `_all_docs` the query overrides the body. For `doc_ids` the body overrides the query. `_changes` reads no other option from its body.
- An invalid boolean is an error in `_all_docs`, and means the default everywhere else. Only `_changes` ignores the case of names.
- An unmet `w` is a 202, not an error. `deleted=true` and `fields` change the answer, so they could not be ignored.

Differences kept on purpose: attachments of a local document are refused, because accepting would acknowledge content and discard it;
`limit=-1` stays an error; and `True` is true, since Python clients send it.
