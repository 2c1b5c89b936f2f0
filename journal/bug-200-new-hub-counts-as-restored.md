# Bug 200: a hub that was never restored confirmed the revocation of a mistyped key

**Found by** the tester model of the operator's tools. The fix of [bug 173](bug-173-lost-key-cannot-be-revoked.md) caused it.

**Symptom.** `key revoke` with a wrong id exited with 0 on the second hub of a new fleet. Each depot's first report could also revoke any credential there.

**Cause.** Every recovery of `_auth` was recorded as a loss, also the first catch-up of an empty hub.

**Fix.** The hub stores whether its recoveries were only first catch-ups. It then answers 404 for an unknown key, and still signs the revocation, since its disk
may have been replaced. It believes an unverifiable revocation only if the catch-up brought an active key of its own name whose private key it lacks.

**Tests.** `TestHubThatHasLostNothingConfirmsNoUnverifiableRevocation`; `TestHubWithAReplacedDiskAcceptsTheRevocationOfALostKey` covers the other side.

**Cost.** A hub with a replaced disk answers 404 for a key that only depots hold, although they revoke it.
