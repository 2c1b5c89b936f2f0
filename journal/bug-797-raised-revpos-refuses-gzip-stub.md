# Bug 797: a raised `revpos` refuses CouchDB's stub of a text attachment

**Found** by a tester model, as a cost of the fix of bug 854. `resolveEncodedStubs` needs an equal position, because the digest of a gzipped stub proves nothing. Both replicators are unaffected.

**Partly fixed.** A lower position now counts if another leaf has it with the parent's content, and no leaf has it with other content. That covers a conflict whose branches added the attachment in the same generation.

**Still open** once that conflict is resolved, or if the generations differ. Nothing then tells a raised position from one at which the content was replaced.

| Option | Why not |
|---|---|
| Accept every lower position | The stub of an ancestor's attachment of the same length would silently select the parent's. CouchDB 3.3.1 answers 412 to a position that differs |
| Compute CouchDB's digest | Go's gzip encoder differs from zlib |
| Store the stated position beside the raised one | It would work, but changes the attachment record on disk and in the protocol |

**Tests.** `TestEncodedStubMatchesARaisedRevisionPosition`. `TestEncodedStubMatchesARaisedRevisionPositionAfterAResolution` is expected to fail.
