# One package for a client's writes

The Go API and the HTTP API each built their own `store.Edit`, and had drifted apart:

| Case | Go | HTTP | Now |
|---|---|---|---|
| Delete a tombstone | Wrote another | 404, or wrote another if a leaf was live | Not found |
| Delete an absent document | Conflict | 404 | Not found |
| `validate_doc_update` | Stored | 501 | Refused |
| Attachment without a parent | Invalid | Created the document | Creates it |
| Resolve | Dropped the second photo of one name | Dropped every photo of the other leaves | Keeps all |

Both now call `internal/edit`. One suite runs against both and also compares their revision ids, which cover the body and the
attachments. Two differences of syntax remain: Go's `Put` keeps the parent's attachments, where HTTP lists stubs, and a deletion
without a revision is `ErrInvalid` in Go and CouchDB's 409 over HTTP.

## Two photos with one name

Cameras reuse names, so two tablets often attach different `IMG_0001.jpg`.

| New name | Problem |
|---|---|
| None: refuse the resolution | An app that resolves automatically would stall |
| A counter, `pump-2.jpg` | Depends on the order of leaves, and a later resolution can store one photo twice |
| The leaf's revision | One photo on 2,000 branches gets 2,000 names |
| The start of its SHA-256 (chosen) | None found: equal content gets one name, on every node |

A photo that one branch deleted or replaced comes back if another branch still has it. The common ancestor's attachment list
is not stored, so a deletion cannot be told from an addition, and a photo too many is the smaller harm.

A merged document with `_attachments` could have meant "exactly these". But `coppice get` and the console put the kept leaf's
stubs there, so the usual way to resolve would still have lost photos. Discarding is a separate member.
