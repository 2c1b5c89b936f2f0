# Bug 761: `w=2` confirms a stock push that a depot has only forwarded

**Found** by two tester models, on real processes: 201 after 0.2 s while the photo was in transfer, and 201 for a push that both hubs had refused. A replaced depot disk then lost the first.

**Cause.** The push lives in a pending record, and the hub defers it under the record's id. The wait looked only at the document's id.
A native push was covered, because the depot's report excludes the id under which its sender holds it. A stock push has no such id.

**Fix.** The wait also requires the hubs to hold every pending record of the document.
Excluding the document from the depot's report was rejected on paper: refused stock records would count toward the 4,096 exclusions that stop all drops.

**Cost.** While a depot has a refused record of a document, `w=2` for that document answers 202 there, as it already did for a native record.

**Test.** `TestForwardedStockPushIsNotReplicatedWithoutItsAttachment`.
