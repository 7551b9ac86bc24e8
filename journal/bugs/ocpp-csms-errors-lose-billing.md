# An error of the CSMS made a charger drop a billing message

- **Found by** the independent tests of OCPP, of connectors and of real clients, each run by a model. Cases: `ocpp-csms-errors-exhaust-attempts`, `edges-shortened-retry-interval-loses-billing`, `clients-csms-error-drops-only-copy`, `clients-relayed-error-loses-stop-transaction`.
- **How it showed:** One charger used up 30,000 attempts in 138 s, another its 3 attempts in 3 s, and MicroOcpp lost `StopTransaction` after one error.
- **Cause:** Errors were relayed at once and to every charger, and the gateway discarded its own copy. It also shortened the retry interval while the raised attempts still needed a reboot.
- **Fix:** An error now counts as an outage: the gateway keeps the message, repeats it itself, and answers the charger after 3 s or holds the call. The interval falls only once the attempts are in force. A message that used to be given up after 15 minutes or 24 hours is now deferred: later ones pass it, and it is repeated every 15 minutes. The handover keeps that state.
- **Tests:** `TestErrorsOfTheCSMSArePaced`, `TestMessageThatAChargerDropsAfterAnErrorOfTheCSMSIsKept`, `TestModelWithFixedAttemptsGetsNoErrorOfAFailingCSMS`, `TestRetryIntervalStaysWhileTheAttemptsNeedAReboot`, `TestRejectedMessageArrivesOnceTheCSMSTakesIt`.
- **Attempts and what remains:** Beyond 16 deferred messages or 8 KiB for one charger, the least important is [still given up](ocpp-open.md).
- **Cost:** A charger whose attempts cannot be raised reconnects every 20 s while the CSMS fails. A deferred message arrives out of order.
