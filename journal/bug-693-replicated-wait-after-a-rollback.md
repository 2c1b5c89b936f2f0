# Bug 693: a wait for two hubs succeeds for a download at another crew's depot

The simulation found it with seed 750003572. A tablet's `WaitUntilReplicated` succeeded for a state that only one hub had held. That hub's rollback, just before, only made the check notice.

**Cause.** The tablet had downloaded the state from that hub, and then failed over to a depot without its channel. It offers such a depot no downloads, but took the depot's acknowledgement to cover them.
It asked the depot, which answers for its own state of an id, and had none.

**Fix.** The ledger records which channels such a depot serves. The wait asks the latest server that was offered the document, or has sent it.

**Rejected on paper.** A depot that denies every absent document would also deny the edits that it has forwarded.

**Cost.** If that server is unreachable or has restarted, the wait lasts until the tablet has synced with one that holds the channel.

**Test.** `TestForeignDepotDoesNotConfirmADownloadThatItWasNotOffered`.
