# Bug 163: a migrated tombstone refuses an edit that keeps an ungranted channel

**Found by** the second tester of clients and connectors.

**Symptom.** An order of a crew and the office arrived from CouchDB as a tombstone. The crew's offline edit was `forbidden`, and stayed pending until it expired.

**Cause.** The tombstone adopts only channels that the sender reads and writes, so the edit counts as adding the office's.

**Fix.** None; the bug is open. The server has no evidence that the order ever had the second channel. The same request can come from a device that adds it.

**Tests.** `TestHolderOfAMigratedTombstoneUploadsAnEditWithAnUngrantedChannel` is expected to fail.

**Cost.** None.

**Rejected without a trial.** Adopting every named channel lets a device publish in any channel. Routing the edit to its granted channels alone only delays that:
the other one enters the channel history, which the write rules trust. A fix needs a history entry that grants nothing, on every release that relays it.
