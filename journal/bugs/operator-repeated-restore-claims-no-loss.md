# A repeated restore said that no write was lost

Case: `operator-repeated-restore-claims-no-loss`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** A second restore before the confirmation of the first printed no time, or one after the lost rule.

**Cause.** Only the override looked at an unconfirmed recovery. The rule was written twice, and fixed once.

**Fix.** Both commands get their verdict from one function. The design, the other options and the random check are in [the record store in a restore](../restore-records.md).

**Test.** `TestRepeatedRecoveryDatesTheLossOfTheFirst`.

**Cost.** None.
