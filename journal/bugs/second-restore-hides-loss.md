# A second restore hid the loss of the first

**Case.** `recovery-second-restore-hides-loss`. **Found by** the independent test of recovery, run by a model.

**Symptom.** The remedy for a lost recovery token is to take a backup and restore it. `cluster confirm` then dated the loss at that second backup,
10 s after a lost safety rule, so the admin had no reason to repeat the rule.

**Cause.** `StartGeneration` replaced a `Recovery` that was still unconfirmed.

**Fix.** The new `Recovery` keeps the revision and time of an unconfirmed one, in an override too. The cap history's gap still starts at the second backup,
since the first restore has recorded its own.

**Test.** `TestRestoreOfAnUnconfirmedStateKeepsTheStartOfTheLoss`. **Cost.** None.
