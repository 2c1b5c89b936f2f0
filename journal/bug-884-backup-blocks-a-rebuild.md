# Bug 884: a backup that meets a damaged table blocks the node

A tester model found it with `backup_of_damaged_table_blocks_node.py`. `/_up` had no answer for 85 s.

**Cause.** The scrub after the failed backup read on in the failed engine, at 0.4 s for each damaged document, and the rebuild waited for it.

**Fix.** The scrub is omitted for a failed engine, and ends when the engine closes. `/_up` answers 503 during a replacement of the engine, and does not wait for it.

**Test.** `TestScrubEndsWhenTheEngineIsReplaced`.
