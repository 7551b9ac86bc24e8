# A gateway that reached no store kept a deleted password

Case: `gateway-cut-off-gateway-keeps-deleted-password`. Found by the independent test of the gateways, run by a model.

**How it showed.** 75 s after `password delete`, a gateway that reached only the depot's owner still served the charger, and accepted a new connection.

**Cause.** The hashes came only from the store's leader, but a gateway keeps its chargers for as long as it reaches their owners.

| Option | Why not |
|---|---|
| The hashes expire | Every outage of the store would disconnect all OCPP chargers. |
| A deletion retires the device, so that the owner refuses it | It changes the stored bindings, starts an epoch, and ends a planned charger's exemption. The gateway would still accept the upgrade. |
| A controller relays the leader's list (chosen) | A gateway that knows no leader for 1 s asks the controllers in turn. It has one stream at a time, so no older list follows a newer one. |

A gateway that reaches neither a leader nor a controller that reaches one gets no message that depends on the deletion, so it cannot act on it. Its chargers' leases end within 30 s, unless it is a site node.

**Test.** `TestDeletedPasswordEndsAtAGatewayThatReachesOnlyControllers`.

**Cost.** A controller's key can now read all password hashes. It knew those of bound chargers already, as their device ids. Controllers and leaders of v0.5.0 refuse the relay.
