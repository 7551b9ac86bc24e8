# A reconnect forgot why a transaction had ended, so its vehicle was not resumed

## A pause before a queued stop

- **Found by** the recorded check and the independent test of OCPP, run by a model. Case: `ocpp-reconnect-forgets-pause-before-queued-stop`, also with `reboot`.
- **How it showed:** A station ended its transaction at 0 A while its queue waited. The limit rose, the station reconnected, and the vehicle stayed at 0 A.
- **Cause:** The handover had only a pause that still lasted, so the new connection found none at the time of the stop.
- **Fix:** While a transaction runs, it has the first 8 pauses that have ended since the charger's latest transaction message. The store does not get them.
- **Not taken:** Resuming every stop with such a reason from before the connection, which would restart vehicles that have stopped by themselves under the depot's tag.
- **Test:** `TestEndFromAPauseOfAnEarlierConnectionIsResumed`.
- **What remains:** The pauses are lost if the owner fails too before the reconnect has ended.

## A stop that only the gateway remembered

- **Found by** a sweep of the simulation, as `845060022@TestOfflineOCPPSchedules`.
- **How it showed:** An OCPP 2.0.1 vehicle arrived and was stopped while the store had no majority. The owner restarted, the charger reconnected to the same gateway, and no remote start followed.
- **Cause:** The stored handover had only the previous vehicle's departure. In 2.0.1, `Occupied` does not show that a transaction has ended.
- **Fix:** The gateway keeps a device's interrupted transactions for 5 minutes, and adds those that the next handover predates.
- **Test:** `TestStopThatOnlyTheGatewayRemembersIsResumed`. It was not run on real processes.
- **What remains:** The simulated gateways keep nothing between connections, so the seed still fails there. It passed in a copy of the simulation that was given this memory.
  At another gateway the stop looks like one by the CSMS. Waiting for the store before each stop would delay a cut, and would not help, since the stop must be sent in an outage too.
