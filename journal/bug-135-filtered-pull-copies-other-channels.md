# Bug 135: a pull with `channels` and `doc_ids` copied other crews' orders

**Found by** the tester model of the clients and connectors. Every order that had had a conflict was copied, whatever its channels.

**Cause.** In CouchDB's protocol `channels` becomes a selector that passes every tombstone, and Coppice's feed lists all leaves if one matches.

**Fix.** The connector stores no live leaf outside the channels. Between current nodes the request no longer uses that protocol (bug 31).

**Test.** `TestPullCopiesNoLiveLeafOutsideItsChannels`.

**Cost.** None.
