# A stated `voltage` of 230 can be changed without a confirmation

- **Case:** `clients-stated-230-volts-changes-unconfirmed`, found by the independent test of the clients, run by a model.
- **Symptom:** 230 V became 120 V unasked, and a cap of 11,000 W then allowed 20,700 W.
- **Cause:** 230 was stored as unset, so the next value counted as the first statement.
- **Fix:** A stated voltage is stored and exported. `topology diff` shows its statement as a change, so that `apply` saves it.
- **Test:** `TestStatedDefaultVoltageChangesOnlyWithAConfirmation`, `TestStatementOfTheDefaultVoltageIsAChange`.
- **Cost:** A depot that an earlier build stored has the guard only once its file is applied again. Omitting a stated 230 was free at first, which ended the guard unnoticed, so it needs the confirmation too (`TestEachFieldOfADepotHasADecision`).
