# Bug 82: one device took unbounded processor time and memory from a hub

**Found by** the tester of the documented limits, from the project's journal.

**Symptom.** 103 KB of deltas that do not apply cost the hub 30 s of processor time. 60,000 refused ids of 2,000 bytes held 187 MiB of its heap.

**Cause.** Each search for a delta's copies had a budget of its own, and a session bounds only the number of its deferred ids.

**Fix.** The searches that fail share one budget for each credential and database. Once it is used up, deltas with copies fail at once and their documents are requested whole.

**Test.** `TestFailingSearchesUseUpTheBudget`.

**Cost.** A device whose deltas keep failing uploads whole documents for up to a minute.

**Left.** The memory of refused ids; no fix was tried. Ending the session at a byte limit would let those documents hold up the device's others, so the ids have to move to disk.
`TestRefusedIDsOfOneDeviceTakeBoundedMemory` is expected to fail.
