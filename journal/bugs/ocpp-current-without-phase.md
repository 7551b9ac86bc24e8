# A current without a phase hid an overdraw of a three-phase charger

- **Found by** earlier tests with scripted chargers, run by a model, and listed as a known fault.
- **How it showed:** Samples of 30 A under a limit of 20 A read as 10 A.
- **Cause:** Some models send the sum of the phases and some one phase's current, so the gateway divides it by three.
- **Fix:** The energy register gives a second lower bound: the mean current since the limit last fell, at 110% of the voltage and less 3 kWh. It counts only above the limit, and not for the inlet, the whole station, or a rate above the sampled current.
- **Test:** `TestEnergyRegisterProvesOnlyARealOverdrawBesideACurrentWithoutAPhase`. It was not run on real processes.
- **What remains:** The proof of 30 A under 20 A takes about 35 minutes without a cut. A model without that register [stays unchecked](ocpp-open.md).
- **Cost:** A model that sends the sum, and the building's register as its outlet's, can lose its trust.
- **Found by the independent test of the core,** run by a model: a 400 A charger drew more than 3 kWh while it settled, and lost its trust (`core3-settling-passes-for-overdraw`). So did one with a sample of 0 Wh. The window now starts 3 minutes after a cut, and again after a jump of the register, which delays a proof by that much; see `TestEnergyRegisterProvesNoOverdrawByASettlingVehicleOrAWrongSample`.
