# In an outage, the gateway accepted a blocked id tag

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-outage-accepts-blocked-tag`.
- **How it showed:** A tag that the charger's local list had as `Blocked` got `Accepted`.
- **Cause:** The gateway applied `AllowOfflineTxForUnknownId` to every tag, but that setting covers only unknown ones.
- **Fix:** It answers `Authorize` itself only if the charger has neither a local list nor a cache. Otherwise it closes the connection, and the charger decides. No call reads their entries.
- **Tests:** `TestOutageAcceptsATagOnlyIfTheChargerCannotHaveItAsBlocked`.
- **Cost:** At such a charger, an unknown driver waits 20 s instead of 3 s in an outage. Two more settings are read on each connection.
