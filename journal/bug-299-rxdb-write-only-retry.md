# Bug 299: a lost reply stalls RxDB's push of a document in a write-only channel

**Found by** the tester of the embedded API and the clients.

**Symptom.** The repeated request gets a `forbidden` row. RxDB retries that batch without end, and uploads no later document.

**Cause.** A credential may create a document in a channel that it cannot read, but not change it, and a repetition is judged as a change.

**Open.** No code was tried. The server could acknowledge a request whose content gives the id of the stored root. It does not store who created a document,
so every crew that writes to the shared channel could then test guesses of another crew's report. That leak is worse than the stall.

For the same reason, the repetition of a handover is stored as a second leaf with the same body.

**Test.** `TestRxDBRepeatsACreationInAWriteOnlyChannel` and `TestRxDBRepeatsAHandover`, expected to fail.

**Cost.** None.
