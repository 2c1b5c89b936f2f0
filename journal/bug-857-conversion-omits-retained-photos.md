# Bug 857: the conversion to shards left retained photos on the former hubs

**Found by** a tester model that examined the operator's tools (`conversion_omits_retained_photos.py`).

**Symptom.** After the conversion and the documented replacement of both gateways' disks, an offline edit arrived without its photo.

**Cause.** A former hub reported the conversion as complete once the shards held its documents.

**Fix.** It first sends each retention to both replicas of its shard, as a replica does when it moves.

**Left.** A gateway expires retentions after a depot's 30 days, also when it starts. So those between 30 and 90 days old may be gone before the copy.

**Cost.** The shards answer 503 until those files have arrived too.

**Test.** `TestTwoHubsBecomeGatewaysWhileTabletsSync`.
