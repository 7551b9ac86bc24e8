# Chargers trust a revoked gateway key until they can learn of it

Found by a review of the documented exceptions, made by a model.

This one is open. [The journal of revocations](../revocation.md) has the earlier attempts: generations for native chargers, and certificates of 48 h for OCPP.

**No fix is possible for a charger that reaches only the key's holder on an open connection.** Take two executions that differ only in an admin's revocation. The holder has the same key in both, and can send the same bytes, so the charger acts alike.
Only an expiry can end that trust, and OCPP chargers check a certificate only in a handshake. We do not write their firmware.

| Option for the rest | Why not |
|---|---|
| A shorter certificate for OCPP | A gateway that reaches no store for that long would refuse every charger, and drivers could not be authorized. The window of a leak equals the outage that must be outlasted. |
| OCSP stapling, or a CRL | The holder staples the last good response, so the window is that response's validity: the same trade. |
| Gateways close each connection daily | The holder does not. |
| An expiry for native chargers | It needs a wall clock, which the protocol does not require, and an online node CA, with which any store could create nodes. |

**Test.** `TestChargerThatReachesNoOtherGatewayRefusesARevokedOne` and `TestOCPPChargerRefusesARevokedGatewayAtOnce` are expected to fail.
