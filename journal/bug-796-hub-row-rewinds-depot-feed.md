# Bug 796: one row from a hub makes a depot repeat its whole feed

**Found** by a tester model, as a cost of the fix of bug 931. A hub gives every foreign part without a translation a rewind to 0, also a depot's.

**Fix.** A depot's part of a token carries its upstream's latest acknowledgement: that hub had the depot's feed through one sequence when its own feed was at another.
A server whose history or translation includes the second rewinds the depot to the first. Any other server still rewinds it to 0. The part also shows that it is a depot's, which closes a part of [bug 940](bug-940-feed-after-a-lagging-depot.md).

**Rejected by reasoning.** Omitting the rewind for a depot's part: the reader would keep the hub's older state of an order that the depot has yet to upload.

**Cost.** A depot's token grows by about 20 bytes, except for replicators. The depot repeats what its upstream had not acknowledged, which is about the last second's changes.
It still repeats its whole feed if it has restarted and not synced since, if the other hub lagged behind that acknowledgement, and for `removals=true`, because a depot uploads no removals. So does a gateway.

**Tests.** `TestRowOfAHubMakesADepotRepeatOnlyItsLatestChanges`, `TestDepotRewindsToItsUploadOnlyIfTheServerHasIt`.

**Tried by a tester model:** 304 readers switched between hubs and chained depots that went offline and restarted. Three kept an older state, each in a case that bug 940 lists.
