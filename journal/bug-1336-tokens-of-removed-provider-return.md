# Bug 1336: the tokens of a removed provider worked again

**Found** by a tester model. The manual says that `provider remove` ends the tokens issued so far. After the next `provider set`, they were accepted until they expired.

**Cause.** The removal was only a flag in the record that the next change replaces.

**Fix.** It also writes a revocation for all users of the provider, which allows for the provider's clock as that of one user does.

**Cost.** Users sign in again after a provider was removed and set again.

**Test.** `TestTokensOfARemovedProviderStayRevokedWhenItIsSetAgain`.

Another model read the fix, and found no fault.
