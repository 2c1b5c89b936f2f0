# Bug 857: the conversion to shards leaves retained photos on the former hubs

**Found** by a tester model. After the conversion and the replacement of both gateways' disks, an offline edit arrived without its photo.

**Cause.** A former hub reports the conversion as complete once the shards hold its documents.

**Open. One attempt failed:** 861254bf, in history only, first sent each retention to both replicas of its shard. A tester model found that the conversion then stalls in any fleet without on-demand nodes
in which an order with a photo was reassigned: the page has that order's former channels, which triggers bug 799. Fix that first.
The requests also need a timeout, and a gateway must not expire a hub's retentions after a depot's 30 days.
