# Bug 299: a lost reply stalls RxDB's push of a document in a write-only channel

**Found by** the tester model of the embedded API and the clients.

**Symptom.** The repeated request gets a `forbidden` row. RxDB retries that batch without end, and uploads no later document.

**Cause.** A credential may create a document in a channel that it cannot read, but not change it, and a repetition is judged as a change.

**Open.** No code was tried. The server could acknowledge a request whose content gives the id of the stored root. It does not store who created a document,
so every crew that writes to the shared channel could then test guesses of another crew's report. That leak is worse than the stall.

For the same reason, the repetition of a handover is stored as a second leaf with the same body.

**Test.** `TestRxDBRepeatsACreationInAWriteOnlyChannel` and `TestRxDBRepeatsAHandover`, expected to fail.

**Cost.** None.

**Fixed in 0.5.0.** The plan was a stored receipt per credential, id and content. It needs a key kind and an expiry, and a repetition that fails over to
another server finds none. Assignments now record their author, so `findRepeatedEdit` needs no state: it recomputes the id of the request under the parent of the
revision with which this writer took the document out of its own channels. Later revisions are not compared, which closes the leak above.
Comparing earlier ones was tried: it drops an edit that restores earlier content (`TestFormerReaderWriteOfSupersededContentIsStored`).
A write-only writer's other requests get the same reply whatever is stored, and wait in the quarantine. The tests above pass.

If the document has moved a second time before the repetition, the first move is no longer recorded. The edit is then a listed conflict, and nothing is lost.
