# Bug 66: an attestation held in a recreated database

**Found by** the tester of the documented limits, from the project's journal.

**Symptom.** After a database was deleted and created again, a tablet's old `order-1` was merged into another crew's new one, and won.

**Cause.** An attestation names its document only by database and id.

**Fix.** A hub ignores attestations if the pushed state shares no writer and no revision with the stored one. Signing the document's origin was rejected: attestations that are already issued would stay valid everywhere.

**Test.** `TestAttestationDoesNotHoldForAnotherCreationOfItsID`.

**Cost.** None measured.

**Left.** A device that forges counters can make its state look related (`TestForgedCounterDoesNotRelateAnAttestedCreation`). Two designs were rejected without being built.
Signing the writers of the document leaves every issued attestation valid, and those never expire. Ignoring the attestations that precede a database's deletion
would also void them on a hub that deletes its copy to fetch it again, which then refuses genuine edits after a restore.
