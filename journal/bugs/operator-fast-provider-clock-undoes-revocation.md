# A provider's fast clock let an ID token outlast a revocation

Case: `operator-fast-provider-clock-undoes-revocation`. Found by the independent test of the fixes, run by a model.

**How it showed.** With the provider 2 minutes ahead, the ID token of a revoked sign-on gave a new token.

**Cause.** [The check](api-sign-on-outlasts-revocation.md) compared the provider's time with the store's.

**Fix.** Each personal token keeps how far its ID token's time was ahead of the store, and a revocation adds the person's greatest such lead. Refusing a time in the future would lock everybody out under that provider.

**Test.** `TestRevocationEndsEarlierIDTokensOfAProviderWhoseClockIsAhead`.

**Cost.** The lead is a lower bound, so an unused ID token from the last moments before a revocation may still pass (`TestRevocationEndsAnUnusedIDTokenAfterADelayedSignOn`, which is expected to fail). After a revocation under a store clock that is ahead, that person cannot sign on until the provider's clock has reached that time.
