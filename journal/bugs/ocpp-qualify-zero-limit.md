# Qualification never tested 0 A

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-qualify-skips-zero-limit`.
- **How it showed:** A model that takes 0 A for no limit got `leased`.
- **Cause:** The experiments used only 16 A and 6 A.
- **Fix:** Any trust now needs a stop at 0 A, a stop under the guard alone, and a restart after each.
- **Tests:** `TestQualifyGivesTheTrustThatAChargerEarns`.
- **Cost:** Two more experiments.
