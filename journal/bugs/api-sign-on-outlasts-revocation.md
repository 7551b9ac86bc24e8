# A sign-on could undo a revocation

Found by a review of the commits, made by a model.

**How it showed.** By reading. A sign-on that raced with the replacement of a person's second group token got its former depots. And an ID token from before a person's removal and `token revoke` signed on again, until it expired.

**Cause.** The store compared only the first group token with what the api node had read, and knew nothing of the ID token.

**Fix.** The write carries each group token's fingerprint and the ID token's issue time. The store remembers when an admin last revoked a token of each person, for 2,000 people, and refuses earlier ID tokens.
Single use of an ID token was the alternative. It would break programs that sign on twice with one, and would not stop one that was kept unused.

**Test.** `TestSignOnFailsIfAnyOfItsGroupsTokensWasReplaced` and `TestRevocationEndsThePersonsEarlierIDTokens`.

**Cost.** It starts at the finalization. If the provider's clock is behind, a revoked person waits that long for a new sign-on.

**What remains.** An ID token is a secret, and its holder is that person until it expires or is revoked so. A person who has left a group keeps their token until it is revoked or expires.
No node gets any message at that removal, so it could only ask the provider at each use, and then no token would work while the provider is down.
