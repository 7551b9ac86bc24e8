# An OCPP charger's early step blocked a cap that it fitted

- **Cases:** `record4-early-step-blocks-new-cap`
- **Found by:** the fourth independent test of recorded load, run by a model.
- **How it showed:** A `leased` charger had stepped from 32 to 10 A. A new safety cap that it fitted read `blocked` for 63 s, and the history had that excess.
- **Cause:** The ledger counts a step only from its own cap's start, and no grant followed a step that the profile already had.
- **Fix:** Every OCPP charger gets a step that it has taken as its limit, as `acknowledged` ones did. That replaces the narrower rule for [an earlier cap](earlier-cap-strands-early-step.md).
- **Test:** `TestEarlyStepOfAnOCPPChargerBlocksNoNewCap`
- **Cost:** At most one more profile for each step. The charger still counts at its old limit for `settle_seconds` from that grant.
