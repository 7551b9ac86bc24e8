# After a reconnect, a vehicle at an EVSE's second connector lost its current

- **Found by** the independent test with libocpp and MicroOcpp, run by a model. Cases: `clients-second-connector-stops-in-outage`.
- **How it showed:** It had 0 A for the rest of an outage of the CSMS.
- **Cause:** A new connection asked only for connector 1, and took its `Available` for that of the EVSE.
- **Fix:** The handover lists the other occupied connectors. They count until they report, and the gateway asks for them.
- **Tests:** `TestVehicleAtTheSecondConnectorKeepsItsDemandAfterAReconnect`.
- **Cost:** None.
