# Bug 288: a reader deleted an order through a depot

**Found by** the developer model of the fix of bug 284, and repeated with PouchDB on real processes. The fix of bug 14 caused it, so no release has it.

**Symptom.** A device that writes one channel and only reads another deleted an order of the second, and pushed to a depot that lacked the order.
The depot answered `forbidden`, and the hub then deleted the order. A live revision without `channels` replaced it likewise.

**Cause.** A revision without channels needs a known history. The upstream's answer supplied one, but the write rules were applied to the stored history, which was empty.

**Fix.** They are applied to the history that admits the revision.

**Test.** `TestReaderPushesNoRevisionWithoutChannels`. **Cost.** None.
