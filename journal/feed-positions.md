# A feed position that survives a failover

A token held one position for each server that the reader had asked. So a back office's first request to the other hub replayed everything: about 25 GB at 12 million orders.

## Rule

A hub that has durably merged a peer's feed through P holds every state that the peer listed up to there. A reader who then reaches the end of the hub's feed has seen those states
or their successors. So its token gets P as a part for the peer, in the form that the peer would issue. The peer needs no new code, and checks the part against its epochs as always.

`replicate` records P after each saved checkpoint of a peer session. It stays where it was while a document is refused or in transfer. A hub with unrecovered or damaged documents
gives no translation, since its feed omits them. Package `feedposition` has the types and the token format.

## Options

Only the chosen one was built.

- **Translate on the receiving hub,** from a stored history of pairs of positions. Tokens would not grow, and a position in the middle of a scan would translate too. But the history
  must be durable, thinned and valid across both hubs' restores. It is also wrong in the middle of a scan, whenever a change that replaced an earlier entry was never replicated.
- **Reuse the roaming hints.** They are recorded before the save, ignore deferred documents, and have no high watermark. That is fine where a sum verifies them, and no HTTP client computes one.
- **Translate at the issuer (chosen).** No stored state and no message.

## A wrong guess: filters

The research design gave every complete scan a translation. With a filter that skips a change: the peer creates an order in `crew-1`, this hub merges it and moves it to `crew-2`,
the crew's reader sees nothing, and this hub is lost before it replicates the move. The peer still has the order in `crew-1`, before P.

So the translation of a filtered reader, and of one that sees only winners (bug 930), is pending until its peer has acknowledged the scanned feed (bug 757). The token carries the oldest pending one, because under load the newest is never acknowledged in time.
Without that rule `TestFeedAfterAFailoverListsWhatALostChangeHadHidden` fails. Translating before the end of the feed fails `TestFeedSkipsNothingAcrossPartitionsCrashesAndLostDisks`.

## Measurements

Two hubs with 2,000 documents, a writer on each, and a hub killed. One run, on an overloaded machine.

| Reader | Rows received before | Repeated after the failover |
|---|---|---|
| No filter | 2,104 | 5 |
| One channel | 2,286 | 183 |

The token of two hubs grows from about 25 to 50 bytes, at the end of the feed only. Parsing one and issuing two takes 4 to 5 µs.

## Limits

- A reader who has never reached the end has no translation. One who follows a live feed gets a new one only with a row, so a failover repeats at most the last burst.
- Depots and gateways are no peers, and translate nothing.
- PouchDB names its checkpoints after the server's `uuid`, which differs between plain hubs. It still compares everything once after a failover.
- The simulation reads feeds from the store, without tokens. The faults are in `test/e2e/feed_faults_test.go`.
