# Bug 879: a restored node asks only its first upstream

A tester model found it with `restored_node_skips_reachable_upstream.py`. It denied its own writes, which the second hub held.

**Cause.** A list of upstreams is one source, and the first delivery completed it.

**Fix.** A restored or copied depot or tablet, and a recovering depot, completes only after a pass over every upstream. A pass in which an accepted session broke is repeated, up to 8 times.

**Failed.** The first version counted any failed session as unreachable. With a one-shot sync beside the pull, the test then found the write missing.

**Cost.** Such a recovery waits for the dial timeout of a silent upstream. A tablet on an empty disk looks like a new one, and still asks one upstream.

**Test.** `TestRestoredNodeAsksEveryUpstreamForItsWrites`, and a scenario in `startup.txt`.
