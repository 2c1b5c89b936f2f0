# Bug 908: a stock peer's wide resolution became a delete conflict

**Found by** a tester model, with `wide_stock_resolution_causes_delete_conflict.py`. Its 17 branches had since come to pass; 33 still failed.

**Symptom.** The tombstones of a resolution arrived before its winner, and the order was listed with `delete_conflict`. Other devices' offers could cause the same with two branches.

**Cause.** An offer of over 32 leaves was ignored, and one cache of 32,768 entries served all credentials and kept finished pushes.

**Fix.** Offers have no width limit. `offerCache` is bounded in bytes, lets a credential fill only half of it, and forgets an offer once its revision is stored.
The search for an awaited leaf resumes where it ended, and a pending record stores an offer once, so width costs linear time and space.

**Option that lost.** Storing every offer durably needs an expiry and a read for each tombstone. Not built.

**Cost.** Up to 64 MiB per database, by estimate. Past the bounds in `docs/limits.md` the result is still a false delete conflict, which loses nothing.

**Tests.** `TestStockResolutionOfAnyWidthIsNoDeletion`, `TestOffersOfAnotherCredentialEvictNoResolution`, `TestOfferCacheIsBoundedAndReleased`, `TestPendingRecordStoresAWideOfferOnce`.
