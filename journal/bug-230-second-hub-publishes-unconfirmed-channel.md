# Bug 230: a second hub made an unconfirmed channel current

**Found by** the tester model of the fixes to bug 163. The fix of a livelock there caused it.

**Symptom.** A device pushed an edit of a migrated tombstone that named only a channel without its grant. After the hubs had synced, that channel read the edit, and its author did not.

**Cause.** If every current channel was unconfirmed after a merge from an upstream, the node kept them. A peer hub counted as an upstream, and the merge had routed the document by the edit again.

**Fix.** The node falls back on the sender's current channels, and a hub only on the confirmed ones, or else on its own.

**Test.** `TestSecondHubPublishesNothingInAnUnconfirmedChannel`. **Cost.** None.

The tester model of this fix found the same in a one-shot sync, where the sending hub's grants confirmed the channel. So did those of a native tablet that carried the edit and may write that channel.
A merge now confirms only a channel that is current on the sender: `TestCarrierConfirmsNoChannelOfAnothersEdit`.
