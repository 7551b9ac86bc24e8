# One offline depot made the fleet's list of chargers fail

Found by the independent test of the clients, run by a model.

**How it showed.** While one site node was down, `GET /v1/chargers` got 503, and no later page could be reached.

**Cause.** The handler returned the error of any one depot.

**Fix.** Without `depot`, it skips a depot that is offline or has no owner, and names it in `unreported_depots`. Any other error is brief, and still fails the page.

**Test.** `TestOfflineDepotIsNamedInTheListOfChargers`. **Cost.** A script that needs every charger must check that field.
