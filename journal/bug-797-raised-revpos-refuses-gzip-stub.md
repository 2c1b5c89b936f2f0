# Bug 797: a raised `revpos` refuses CouchDB's stub of a text attachment

**Found** by a tester model, as a cost of the fix of bug 854. `resolveEncodedStubs` needs an equal position, because the digest of a gzipped stub proves nothing. Both replicators are unaffected.

**Open; no code was tried.** Accepting a lower position could select other content of the same length.
