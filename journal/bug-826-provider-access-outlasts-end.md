# Bug 826: a provider's token outlasted its revocation, and the last key

**Found by** a tester model: `provider_access_outlasts_end.py`.

**Symptom.** With the provider's clock 30 s ahead, a token that the hub had accepted still worked after `credential revoke`. A key set without keys left the withdrawn key in force.

**Cause.** The hub's time of revocation was compared with the provider's `iat`. An empty key set counted as a failed fetch.

**Fix.** A hub notes how far the provider is ahead, from each token's `iat` and from the `Date` of each key fetch, and adds that to the revocation. A token more than an hour ahead is refused.
An empty `keys` array is stored. A response without that member is still a failure.

**Rejected.** A fixed margin would refuse every new sign-in for minutes after a revocation, also where the clocks agree.

**Tests.** `TestRevocationAllowsForTheClockOfAProvider`, `TestProviderWithdrawsItsLastKey`.
