# A revoked token read live data through the topology preview

Case: `operator-revoked-token-previews-topology`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** On an api node that was cut off from the stores, `POST /v1/topology:preview` listed a vehicle that had arrived after the token's revocation.

**Cause.** The token lease was required by the HTTP method, on the assumption that the store checks every other request. The preview asks only controllers. `close-site` also answered from the directory, and a reading with `includes_chargers` reached the depot's owner before the store.

**Fix.** Every operation needs the lease, unless it is marked `isCheckedByStore`. Only rule writes and readings are, so that no cut waits for a lease. The estimate of a reading needs the lease itself.

**Test.** `TestNodeWithoutLeaseServesNoRouteFromItsDirectoryOrControllers` and `TestRevokedTokenWorksOnNoRoute` call every route of the OpenAPI document.

**Cost.** After 30 s without a leader, other writes get their 503 at once, instead of waiting up to 4.5 s for one.
