# A paused session was resumed under another driver's id tag

- **Found by** the independent tests of OCPP and of connectors, each run by a model. Cases: `edges-resume-uses-previous-driver-token`, `edges-reconnect-bills-previous-driver`, `ocpp-outage-bills-previous-driver`.
- **How it showed:** The CSMS got new transactions of a driver who had left, at up to 6 of 6 chargers. The docs admitted two more ways: a change of vehicles in a disconnect of under 40 s, and a driver's stop within 5 s of a pause.
- **Cause:** The token belonged to the outlet, so it outlived its transaction. A late end copied it back, and an outdated handover supplied it for any running transaction.
- **Fix:** `driver.go` binds a token to one transaction id. It is used only after the charger has reported the stop of that id on this connection, for a reason that no driver causes, and while the outlet has been observed since.
- **Tests:** `TestTransactionIsResumedOnlyForItsOwnDriver`.
- **Attempts and what remains:** `Finishing` on a later connection was rejected as evidence, because a lost connection may have consumed another driver's messages. The first version took the 1.6 id only from the reply to the start, and the simulation, whose CSMS omits it, stranded vehicles. It also took an end with a timestamp in whole seconds for one from before the connection.
- **Cost:** With a CSMS, a vehicle whose transaction has ended must be plugged in again after any reconnect, and at a model that reports `Local` for an end at 0 A. In an outage of the CSMS, its resume waits for the report of the end. Nothing changes without a CSMS.
- **Found by the independent test of the fix,** run by a model: a vehicle at an EVSE's other connector was started for the paused driver (`fixes-other-connector-bills-previous-driver`). A second occupied connector now ends the evidence; see `TestVehicleAtAnotherConnectorIsNotStartedForAPausedDriver`.
- **Found by the independent test of the upgrade,** run by a model: a token that the previous release had stored for the wrong transaction was still used (`tools2-upgrade-keeps-previous-driver-token`). A stored token now counts only with `is_token_bound`, so a transaction that runs through the upgrade is not resumed.
- **Found by the independent test of the operator's tools,** run by a model: that stranded vehicles after a plain upgrade (`tools4-upgrade-prevents-resume`). Such a token now counts if the report of the end names the same one. The report alone would not do, since its tag may be that of whoever stopped the transaction.
- **Found by the independent test of the fixes,** run by a model: a `Heartbeat` that passed a failed message counted as proof that statuses do, and the next vehicle charged for the previous driver (`fixes10-heartbeat-hides-queued-statuses`). Only a status now proves that, and without the proof a resume waits for the end of the backlog. See `TestHeartbeatThatPassesAFailedMessageShowsNoVehicle`.
  On 1.6 that was not enough: only billing messages extended the backlog, so a queued `Finishing` passed for the present state (`fixes10-queued-finishing-passes-for-present`). A resume now also waits until 6 s after the last queued status; see `TestResumeWaitsForTheLastOfTheQueuedStatuses`.
