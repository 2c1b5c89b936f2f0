# Bug 44: `_replicate` with CouchDB copied nothing, or the wrong attachment

**Found by** the tester model of the clients, and the tester model of the leads.

| Symptom | Cause | Fix |
|---|---|---|
| `"selector":{}` copied nothing | It was sent inside `$and`, where CouchDB matches nothing | An empty selector is omitted |
| A pull stored compressed bytes | The digest of a gzip-encoded attachment matched a held, plain one | The pull asks for the encoding, and reuses no content for an encoded attachment |
| A push kept the previous photo | It sent a stub if `revpos` was old, and CouchDB's `COPY` keeps another document's `revpos` | A stub is sent only if the target's own ancestor has the same digest, length and type |

**Tests.** `TestPullSendsNoEmptySelectorInAConjunction`, `TestDigestOfEncodedAttachmentSelectsNoHeldContent`, `TestPushSendsAnAttachmentThatChangedUnderAnOldRevisionPosition`.

**Cost.** One more request for each pushed edit of a document with attachments. A text attachment, which CouchDB compresses, is sent again with each edit.
