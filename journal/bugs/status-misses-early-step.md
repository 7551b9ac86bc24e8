# Status missed a step that a charger takes early

- **Cases:** `record4-status-misses-ocpp-step`, `record4-explain-omits-early-step`
- **Found by:** the fourth independent test of recorded load, run by a model.
- **How it showed:** For about 75 s after an OCPP charger had stepped to 0 A, status gave it 32 A and counted it as charging. If a grant had lowered it instead, `explain` said that it waited for headroom on an empty circuit. A native charger with `settle_seconds` showed the same for that time.
- **Cause:** Status took a step only at its cap's start, and `explain` ignored scheduled caps.
- **Fix:** Status and shortfalls apply the accepted grant's steps by the charger's clock. The new constraint `scheduled_cap` names the rule.
- **Found by the independent test of the fix,** run by a model: `waiting_count` still included such a charger (`record4-waiting-count-includes-early-step`). That case now passes.
- **Tests:** `TestStatusShowsAStepThatASettlingChargerTakesEarly`, `TestOCPPChargerThatHasSteppedEarlyAwaitsNoIncrease`, `TestOCPPChargerThatHasSteppedToZeroIsNotCharging`
- **Cost:** None measured. No limit depends on it.
