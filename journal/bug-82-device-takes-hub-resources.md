# Bug 82: one device took unbounded processor time and memory from a hub

**Found by** the tester model of the documented limits, from the project's journal.

**Symptom.** 103 KB of deltas that do not apply cost the hub 30 s of processor time. 60,000 refused ids of 2,000 bytes held 187 MiB of its heap.

**Cause.** Each search for a delta's copies had a budget of its own, and a session bounds only the number of its deferred ids.

**Fix.** The searches that fail share one budget for each credential and database. Once it is used up, deltas with copies fail at once and their documents are requested whole.

**Test.** `TestFailingSearchesUseUpTheBudget`.

**Cost.** A device whose deltas keep failing uploads whole documents for up to a minute.

**Refused ids.** A session with a device keeps 4 MiB of ids and reasons, and counts further refusals. The checkpoint passes those, so they hold up no other document;
ending the session at the limit would have. The next ordinary session retries them by reading the feed from its start. The 60,000 ids now hold 24 MiB of the heap.
Test: `TestRefusedIDsOfOneDeviceTakeBoundedMemory`, which now measures the stored list instead of the reported count.
Cost: such a device reconciles in every sync, and an unlisted document that it corrects stays counted until then. The limit is per session, of which a credential has 32, and does not apply to depots.

**A stall that this caused.** The tester model of the fixes of sync filled a hub while a connected tablet wrote 45,000 orders. The unlisted ones were retried only once the list was empty, which one
lasting refusal prevented. The session now ends when the list has shrunk to half of its limit, and otherwise after 10 minutes. Test: `TestContinuousLinkRetriesUnlistedDeferrals`.
