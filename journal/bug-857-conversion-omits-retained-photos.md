# Bug 857: the conversion to shards left retained photos on the former hubs

**Found** by a tester model. After the conversion and the replacement of both gateways' disks, an offline edit arrived without its photo.

**Cause.** A former hub reported the conversion as complete once the shards held its documents. As a gateway, it also expired a hub's retentions after a depot's 30 days.

**Fix.** It first uploads each retention to both replicas of its shard, as a [stopped server](bug-856-stopped-server-keeps-retained-photos.md) does. Every request has a timeout. A gateway retains for 90 days.

**The first attempt failed:** 861254bf, in history only, used the requests of a shard's move. It stalled through bug 799 in any fleet without on-demand nodes in which an order with a photo was reassigned.
Those requests also let the receiver search for each file, which no timeout of a page can bound.

**Rejected.** Keeping 90 days only until the conversion ends: the store expires retentions before the node has read the shard map.

**Cost.** The shards answer 503 until those files have arrived too. A gateway keeps removed files three times as long, and still frees the oldest when its disk is full.

**Tests.** `TestConversionCarriesRetainedAttachmentsToBothRegions`, `TestGatewayRetainsAttachmentsAsLongAsAHub`.
