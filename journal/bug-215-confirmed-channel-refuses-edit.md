# Bug 215: a confirmed channel refused an attested holder's edit

**Found by** the tester model of the fix of bug 163, which caused it.

**Symptom.** A hub confirmed a channel, delivered the order and lost its disk. The other hub then refused the tablet's edit for good.

**Cause.** A transfer that confirms a channel needed that channel's write grant, and attestations did not count.

**Fix.** An attestation of a later assignment, by a signer with the grant, permits it. A confirmation by adoption restates the channels, so that it has such an assignment too.

**Test.** `TestAttestationProvesTheConfirmationOfAChannel`.

**Cost.** A modified device with such an attestation can confirm the channel of that one document at a stale server.
