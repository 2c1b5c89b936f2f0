# Bug 66: an attestation held in a recreated database

**Found by** the tester model of the documented limits, from the project's journal.

**Symptom.** After a database was deleted and created again, a tablet's old `order-1` was merged into another crew's new one, and won.

**Cause.** An attestation names its document only by database and id.

**Fix.** A hub ignores attestations if the pushed state shares no writer and no revision with the stored one.

A device can learn a writer id from another document, and forge a counter that makes its state look related. An attestation therefore also signs 3 bytes of each writer id of its document.
Without a shared revision, it holds only if the stored state has one of them. All are signed because a version vector does not tell the first, which is the only one that a stale hub must have.
Ignoring the attestations that precede a database's deletion was rejected: it would also void them on a hub that deletes its copy to fetch it again.

**Tests.** `TestAttestationDoesNotHoldForAnotherCreationOfItsID`, `TestAttestationDoesNotHoldForACreationWithAForgedWriter`, `TestForgedCounterDoesNotRelateAnAttestedCreation`.

**Cost.** By calculation, 17 bytes for each attestation and 5.3 for each writer, at most 700.

**Left.** An attestation has no writers if 0.3.0 has signed it, or its document has over 128, and it then still holds for a forged state. A hub cannot refuse those:
they are all that admits a genuine edit after a restore. Without the bound, the attestations of one document could fill a short connection.
`TestForgedCounterDoesNotRelateACreationWithoutAttestedWriters` is expected to fail.
