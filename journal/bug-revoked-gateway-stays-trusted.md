# Revoking a gateway's key does not end the use of its credentials (open)

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** Chargers accept the key until the CAs are rotated. The other gateways accept tickets under its secret until a gateway is renewed.
- **Cause:** Chargers know only the CAs, and all gateways share one ticket secret.
- **Fix:** None was built, and no complete one is possible. A charger hears only from gateways, so whoever has its traffic can withhold any list, and OCPP firmware would read none.
  A list for native firmware would protect only the chargers that another gateway reaches first. Short-lived certificates [need an online CA](revocation.md).
  The leaked directory has every secret that the gateways share, so they cannot derive a new one. Sending one through the store was not tried; it would put that secret into the log and every backup.
  The [documented steps](../docs/credentials.md#revoke-a-key) replace both.
- **Tests:** `TestChargerRefusesARevokedGateway` and `TestRevokedGatewayHasNoValidTicketSecret` are expected to fail.
