# The manual described a filter of statuses that did not exist

- **Found by** the independent test of the gateways, run by a model.
- **How it showed:** Three reconnects gave the CSMS three more `Available`, although `docs/ocpp.md` said that an unchanged triggered status is not relayed.
- **Cause:** The filter had been deleted on purpose, and its sentence had stayed. A new connection cannot know which status the CSMS has.
- **Fix:** The page now says that the CSMS gets these statuses. The tester's script asserts the old sentence, so it is not kept.
- **Test:** `TestStatusThatTheGatewayTriggersAfterAReconnectIsRelayed` pins the behaviour, which has not changed.
