# Bug 185: three requests that CouchDB accepts were refused

**Found by** the tester model of clients and connectors. The manual listed them as differences.

| Request | Symptom | Fix |
|---|---|---|
| `COPY` from or to a `_local` document | 405 or 400 | Both are served. A local body is validated when it becomes a replicated document |
| A write of an absent `_local` document with `_deleted` | 404 | It succeeds. `DELETE` of one stays a 404, as in CouchDB |
| An edit with the stub of a text attachment that was read from CouchDB | 412, because that digest covers CouchDB's gzip encoding | The stub also matches the parent's attachment by `revpos` and `length`, if that has a type which CouchDB compresses and no leaf has the digest |

The expected answers are those of CouchDB 3.3.1 to the same requests. A replicated revision still needs the digest, since after a `COPY` one position can hold two contents (bug 44).

**A failed attempt.** Matching by `revpos` alone, as CouchDB does, acknowledged a resolution that named the other leaf's photo, and kept the winner's. The tester model of that fix found it.

**Tests.** `TestLocalDocumentIsTheSourceOrDestinationOfACopy`, `TestTombstoneOfAnAbsentLocalDocumentIsAccepted`, `TestStubOfAnEditMatchesByItsRevisionPosition`.

**Cost.** A `PUT` of a local document with `_deleted` answers 200 instead of 201, as CouchDB does.
