# Bug 191: a creation over a hidden or dropped order was acknowledged and not stored

**Found by** the tester model of the fix of bug 160.

**Symptom.** A former crew wrote a reassigned order with its first content and without `_rev`, at its own depot or tablet. The reply was `ok`, and no node had a leaf for it.

**Cause.** The id was that of the content, and so that of the order's superseded root. The fix of bug 160 applied only on a node that holds the order.

**Fix.** A creation over a hidden state or an eviction marker takes a branch id too (`internal/document/branch_id.go`). The checkers of the simulation and of the fault tests accept that id,
which still identifies the content in 64 bits.

**Test.** `TestCreationWithTheFirstContentOfARemovedDocumentIsStored`.

**Cost.** Two nodes that make the identical creation over a removed order add two branches. On a node that has never held the order, such a write remains an identical edit, as in CouchDB.
