# Bug 202: a discard removed the pins of its document

**Found by** the tester model of the Go API. After `DiscardRefused`, a pinned photo was absent offline, although the link was caught up.

**Cause.** A discard leaves an eviction marker until the upstream's state arrives, and the cleanup of pins took that for a drop.

**Fix.** A pin stays while the refetch of a discarded document is pending.

**Test.** `TestPinOutlastsADiscard`.

**Cost.** None.
