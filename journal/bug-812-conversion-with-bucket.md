# Bug 812: hubs with a bucket could not be converted to shards

**Found by** a tester model, with `conversion_fails_with_bucket.py`.

**How it showed.** A hub with `[object_storage]` failed at step 3 of the conversion, after the new hubs had started.

**Cause.** Only a hub could have a bucket, and a former hub becomes a gateway.

**First fix.** The command refused such hubs. They had to restore a full backup onto their disks first, which is what a bucket exists to avoid.

**Fix.** A gateway may have a bucket, unless it holds attachments on demand. The deletion of an object waits for a peer. For a gateway, that is the earliest time at which each shard's hub had all its changes (`getPeerCoverageTime`).

**Left.** The command cannot read the configuration of a hub whose directory has been moved, so that `gateway.toml` lacks the section. On real processes, the conversion then waited, and did not complete without the photos.
The simulation has no gateway with a bucket.

**Test.** `TestConversionAcceptsAHubWithABucket`, which now runs the whole conversion.
