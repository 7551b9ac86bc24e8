# Revoking a gateway's key does not end the use of its credentials (open)

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** Chargers accept the key until the CAs are rotated. The other gateways accept tickets under its secret until a gateway is renewed.
- **Cause:** Chargers know only the CAs, and all gateways share one ticket secret.
- **Fix:** No complete one is possible. A charger hears only from gateways, so whoever has its traffic can withhold any list, and OCPP firmware would read none.
  A list for native firmware would protect only the chargers that another gateway reaches first. Short-lived certificates [need an online CA](revocation.md).
  The leaked directory has every secret that the gateways share, so they cannot derive a new one.
  The [documented steps](../docs/credentials.md#revoke-a-key) replace both.
- **Failed attempt, for the tickets:** Once any key was revoked, each gateway used a random secret of its own. The list has only hashes, so it cannot tell a gateway's key from a device's.
  On real processes, after one unrelated revocation and a gateway's restart, a charger got no second path in 2 minutes. The unchanged build restored it within seconds. One revoked device would thus end P7 for the fleet, so we dropped it.
- **Not built:** The store could draw a salt at each revocation, which gateways mix into their secret. A backup would reveal nothing without that secret. It needs a new stored field that survives a restore,
  and each revocation would have to end every resumed session of the fleet. Chargers would still accept the key.
- **Tests:** `TestChargerRefusesARevokedGateway` and `TestRevokedGatewayHasNoValidTicketSecret` are expected to fail.
