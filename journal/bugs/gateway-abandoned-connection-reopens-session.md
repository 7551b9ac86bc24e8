# An abandoned connection reopened a session

Case: `gateway-abandoned-connection-reopens-session`. Found by the independent test of the gateway, run by a model.

**How it showed.** A finished session read `running` for some seconds.

**Cause.** The collector took an OCPP Status that `delivery` had rejected, and the store reopened its latest session for any running reading.

**Fix.** The collector gets only what `delivery` accepts, and the store reopens no session that has an id. See [the design](../stable-records.md).

**Test.** `TestEndedSessionKeepsItsEndAndVehicleAfterTheFinalization`.
