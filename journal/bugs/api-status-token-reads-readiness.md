# A status token read readiness

Found by an independent review of the API, made by a model.

**How it showed.** A token from `token sign` listed vehicles and their departures, although the manual names five routes and promises 403 for the rest.

**Cause.** The two readiness operations were declared like the status operations beside them. The test tried only some routes.

**Fix.** They refuse a status token. Documenting the access was the alternative, but a cut-off node cannot learn that the signing key is revoked, so such a token should read little.

**Test.** `TestStatusTokenGetsOnlyTheDocumentedRoutes` calls every route.

**Cost.** After 30 s without a quorum, nobody can read readiness.
