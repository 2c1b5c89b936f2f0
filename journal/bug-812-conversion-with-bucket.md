# Bug 812: `fleet shard` wrote a gateway's configuration that could not start

**Found by** a tester model, with `conversion_fails_with_bucket.py`.

**How it showed.** A hub with `[object_storage]` failed at step 3 of the conversion, after the new hubs had started.

**Cause.** Only a hub may have a bucket, and the command checked nothing.

**Fix.** The command refuses before it changes anything, if the running hub or a configuration in the fleet's directory has a bucket. It names the existing way back to files.

**Not done.** A gateway with a bucket would avoid that step. The deletion of objects waits for a peer or a backup, and a gateway has neither, so that needs a new rule.

**Left.** The command does not see a bucket that only the other hub has, if that hub's directory has been moved.

**Tests.** `TestConversionRefusesAHubWithABucket`. `TestConversionAcceptsAHubWithABucket` is expected to fail.
