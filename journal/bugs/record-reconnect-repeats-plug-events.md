# A reconnect to a new owner repeated plug events

Case: `record-reconnect-repeats-plug-events`. Found by the independent recorded check, run by a model.

**How it showed.** A vehicle that never moved got four events.

**Cause.** An OCPP charger lists no connectors before its handover, and was taken for firmware without any.

**Fix.** Its plug states stay until it has listed a connector.

**Test.** `TestChargerKeepsItsStatesUntilItListsItsConnectors`.
