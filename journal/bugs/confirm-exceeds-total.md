# The confirmation of a restore broke an enforced total

**Case.** `recovery-confirm-exceeds-total`. **Found by** the independent test of recovery, run by a model.

**Symptom.** After the backup, a total of 64 A had moved from north to south. At the confirmation north rose to 22 A while south held 64 A, for 19 s.

**Cause.** The restore brought back north's old budget, an increase that no division had checked. Divisions lowered it only to its goal, which assumes that the others have been cut.

**Fix.** If a total does not hold at the confirmation, each active budget falls to what its depot is known to use. Every increase then waits for the other depots' reports, as usual.

**Test.** `TestConfirmationWithdrawsABudgetThatAnotherDepotHolds`.

**Cost and limits.** Beside a charger that has not answered since the restore, vehicles may be lowered until it does. Scheduled budgets are left as they are; such a total is not `secured` until they fit again.
