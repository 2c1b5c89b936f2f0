# Bug 300: a second hub stopped a first one that was older than its token

**Found by** the tester model of the operator's tools.

**Symptom.** After `fleet add` of a hub and the restart that it asks for, the first hub answered 503 to every client, because its new peer rejected its expired token.

**Cause.** Only a link renews a token, and the only hub has none. A hub that was stopped for as long had the same fault.

**Fix.** A hub checks the tokens of its peer links when it starts, and signs its own renewal also after the expiry. That gives it nothing new, since it can issue any token.
The renewal keeps the time of enrolment, so a revocation still covers it. Renewing without a link would not have helped the fleets whose token has expired already.

**Test.** `TestHubRenewsItsExpiredTokenUnlessItWasRevoked`.

**Cost.** The first connection can precede the renewal, and the hub then answers 503 until its next one. Expiry no longer keeps a forgotten hub out; revoke it and its keys.

**Second fix.** The tester model of the fix got the same outage with a token whose key had been revoked, which a hub must not renew. The listing of credentials now marks
that one with `key_revoked`, and `fleet add` refuses until it is replaced (`TestFleetAddRefusesAPeerForAHubWhoseKeyWasRevoked`).

**Left.** If every hub is restored after all their tokens have expired, each renews with a key that its restore has generated, and that no peer knows. Accepting the expired
token would void every hub token's expiry. `TestRestoredHubsWithExpiredTokensRecover` is expected to fail.

**Also left.** `fleet add` does not notice a revoked key on a hub of 0.3.0, nor a replaced token that was never installed.
