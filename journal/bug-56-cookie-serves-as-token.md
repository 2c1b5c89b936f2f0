# Bug 56: a cookie bought a token, or registered an attestation key

**Found by** the tester models of access control and of mixed fleets.

**Symptom.** `POST /_renew` and `POST /_attestation_key` succeeded with only the cookie of a token's login.

**Cause.** Both tested for a token's claims, which a cookie carries too. A cookie of a token of 0.1.0 also contained its private attestation key.

**Fix.** Both refuse a session, and a cookie omits that key.

**Tests.** `TestCookieDoesNotServeAsItsToken`, `TestCookieOmitsTheAttestationKeyOfAnOlderToken`.

**Cost.** None.
