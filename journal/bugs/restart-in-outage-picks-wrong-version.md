# A gateway that restarted in an outage of the CSMS chose the wrong OCPP version

- **Found by** the independent test of the core, run by a model (`gateway-restart-in-outage-picks-wrong-version`).
- **How it showed:** A charger offered both versions, and its CSMS spoke only 2.0.1. After a restart in the outage the gateway chose 1.6, and the CSMS never got that time's sessions.
- **Cause:** The CSMS's choice was only in the gateway's memory.
- **Fix:** Each claim stores the choice in the charger's billing queue, and the claim before a negotiation reads it. It also serves as the gateway's guess for chargers without one.
- **Not taken:** A flag with the CSMS's versions, whose default would keep the fault. The handover, which arrives only after the upgrade.
- **Test:** `TestAnotherGatewayKeepsTheChoiceOfTheCSMSInItsOutage`.
- **Cost:** The queue of such a charger is never empty, so the outbox keeps a few bytes for it. The fix takes effect at cluster version 6.
- **What remains:** The gateway still guesses 1.6 if it knows no choice and cannot read one, as when the outbox is down too. `TestKnownFaultOfAVersionThatIsChosenBeforeAnyAnswerOfTheCSMS` is expected to fail.
- **Why no guess is right:** A CSMS that speaks only 1.6 and one that speaks only 2.0.1 look the same while they are down, and the upgrade must name one version. Refusing the upgrade until the CSMS returns would leave the charger without limits for that whole outage. Translating its messages afterwards would have to invent the fields that 2.0.1 requires.
