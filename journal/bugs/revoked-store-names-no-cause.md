# A revoked store did not always say why it was not ready

Found by `TestRevokedNodeIsCutOffUntilItHasANewKey`, which failed once in CI on a loaded machine.

**How it showed.** The store's `/readyz` said only that no leader was known. Its peers refused its key.

**Cause.** A member learns of its own revocation from the log. If its peers apply that entry first, they cut it off before it knows of the commit.

**Fix.** A node that is not ready adds that a peer has refused its certificate, if that happened in the last 5 s. Only the alert of an authenticated peer counts.

**Test.** `TestUnreadyNodeSaysThatAPeerRefusesItsCertificate`.

**Cost.** None.
