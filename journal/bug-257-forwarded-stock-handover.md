# Bug 257: a stock handover through a former depot routed nothing

**Found by** the tester of the HTTP API and stock clients. The fix of bug 14 had exposed it.

**Symptom.** A PouchDB device handed an order back to its former crew at that crew's depot. The hub had one leaf with the former crew's channel, and the other crew kept the order.

**Cause.** A hub follows a sender that may not read the document if that sender has seen every edit. It judged that by the version vector, which a stock device does not carry.

**Fix.** For a depot, a path through the only live leaf proves the same (`Merge.extendsSoleLeaf`).

**Test.** `TestStockHandoverThroughAFormerDepotRoutes`. **Cost.** None.

If the order has a conflict, such a handover is stored and listed, and the resolution routes it. Leaving it pending instead would risk its content.
