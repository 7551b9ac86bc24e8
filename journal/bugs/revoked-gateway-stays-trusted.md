# Revoking a gateway's key does not end the use of its credentials (open)

- **Found by:** a review of the documented exceptions, made by a model. The case `store-revoked-gateway-keeps-tickets` shows the part that is fixed.
- **Symptom:** Chargers accept the key until the CAs are rotated. The other gateways accepted tickets under its secret until a gateway was renewed.
- **Cause:** Chargers know only the CAs, and all gateways share one ticket secret.

## Tickets

The leaked directory has every secret that the gateways share, so a new one must come from the store.

**Fix.** Once a key is revoked, the leader commits a random seed. Each gateway's directory then has a salt, which is the HMAC of the revoked keys under that seed, and the gateway mixes it into its secret.
A key gets no salt for a list that has it, although its stream may still be open. A backup leaves the seed out, and the restored cluster draws another.
A gateway resumes no TLS session before its first directory, or while that has revoked keys and no salt, or each restart would accept the leaked secret for a moment.

On real processes, a ticket from before the revocation opened a standby session at once, after a gateway's restart and after a restore. Now it opens none, and the charger's own ticket works at each stage.

| Option | Why not |
|---|---|
| A random secret for each gateway once any key is revoked (tried) | The list has only hashes, so it cannot tell a gateway's key from a device's. After one unrelated revocation and a gateway's restart, a charger got no second path in 2 minutes. |
| A random salt in each revocation | Every path that repeats a revocation after a restore would have to draw one too. |
| A salt in the leader's memory | Each election would invalidate all tickets. |
| Tickets that their gateway signs | The leaked secret would still give the key of any ticket that is seen on the network. |

**Tests.** `ticketsalt_test.go` in the state, `ticket_salt_test.go` in the gateway, and `TestOnlyGatewaysGetATicketSaltAfterARevocation`.

**Cost.** Every revocation or reinstatement, also of a device, invalidates all tickets, as a gateway's renewal does. So does a restore with revoked keys. Open connections and standby sessions stay.
Each charger gets a new `Welcome`, at 5,000 a second for each gateway, and can open no new standby session until then. Its next TLS handshake is a full one, which [costs a gateway about 25% more](../tls-resumption.md).
We did not time a storm after a revocation. A gateway that is cut off from the store keeps the earlier salt, so it shares no tickets with the others until it returns.
A cluster with revoked keys resumes no TLS session while an expected node holds it at version 3.

## Two faults of that fix

The independent test of the fixes, run by a model, found both.

**A series of revocations withheld the second path** (`fixes23-revocations-withhold-second-path`). Salts changed faster than gateways sent new tickets. After a rolling restart, 11 to 23 of 30 chargers had a standby session,
and a safety cut beside a frozen gateway took 7.2 s. A replaced salt now opens standby tickets for 30 s. A ticket starts with 4 bytes that identify its secret, so a datagram still costs one decryption.
The cost is that a revoked gateway that knew the salt can forge standby tickets for those 30 s, or until the restart in the documented steps. The unsalted secret and TLS tickets get no such time.
A gateway knows only the salts that it has received, so a request can still fail and be repeated. Tests: `TestStandbyTicketOutlastsASeriesOfRevocations`, `TestReplacedSaltOpensStandbyTicketsOnlyInItsGracePeriod`.

**A gateway that started during a restore accepted the unsalted secret** for up to 80 ms, until the new seed was committed (`fixes23-restore-revives-revoked-ticket`).
A restored store now derives the salt from a random seed in its memory until then (`TestRestoredStateHasATicketSaltBeforeItsSeed`).
We rejected refusing standby tickets while a directory has revoked keys and no salt: that is also the state of a whole rolling upgrade from version 3, which would have had no second path.

## What remains

**Chargers accept the key.** No complete fix is possible. A charger hears only from gateways, so whoever has its traffic can withhold any list, and OCPP firmware would read none.
A list for native firmware would protect only the chargers that another gateway reaches first. Short-lived certificates [need an online CA](../revocation.md).

**A connection that a forged ticket opened before the revocation stays,** and gets a standby ticket under the new salt. A gateway cannot tell it from an honest resumed one, and after a failover most of the fleet has those.
To close them all would make each revocation of a device a reconnect storm, and OCPP chargers have no second path. We did not build that.

[Both were fixed later](../revocation.md#a-leaked-gateway-key-and-the-chargers), except that OCPP chargers still accept the key.
