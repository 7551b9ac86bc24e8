# A takeover announced a charging vehicle as not plugged in

Case: `clients-takeover-repeats-at-risk-event`. Found by the independent test of the clients, run by a model.

**How it showed.** A vehicle at a disconnected charger got a second `vehicle.at_risk`, with `not_plugged`.

**Cause.** The new owner knew only the charger's stored demand, so the departure matched no vehicle.

**Fix.** While such a vehicle has no departure, an overdue one that would be short reads `unknown`. Both keep the risks that the former owner reported. Holding back all risks until every charger has answered was rejected, since one dead charger would silence its depot.

**Test.** `TestOverdueVehicleMayBeAtAChargerThatHasNotAnswered` and `TestUnconfirmedVehicleKeepsTheRiskOfAnEarlierOwner`.

**Cost.** Meanwhile a vehicle that really is overdue reads `unknown` too, and gets no event.
