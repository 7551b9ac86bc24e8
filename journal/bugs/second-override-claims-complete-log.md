# An override called the log of an unconfirmed recovery complete

Case: `tools2-second-override-claims-complete-log`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** A restore had lost a safety rule. An override before its confirmation said "It holds every acknowledged write".

**Cause.** The plan compared only the logs, and ignored the loss that the state records.

**Fix.** Such a plan is never complete, and dates the loss from the first recovery.

**Test.** `TestOverrideOfAnUnconfirmedRecoveryRepeatsItsLoss`.

**Cost.** It also warns if the first override was complete.
