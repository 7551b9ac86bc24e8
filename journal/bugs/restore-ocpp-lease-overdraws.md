# Repeating a longer lease after a restore freed a live lease's current

**Case.** `recovery-restore-ocpp-lease-overdraws`. **Found by** the independent test of recovery, run by a model.

**Symptom.** An offline station held 32 A under a lease of 600 s. The backup had 30 s, after which it counted at 0 A. The admin repeated the edit and confirmed: 64 A on 40 A.

**Cause.** Only a higher `max_amps` or `fallback_amps` made a repeated edit assume lost grants again.

**Fix.** Before the confirmation, any edit of a charger that has not answered does so. A list of fields would miss the next one.

**Test.** `TestRepeatedEditUndoesTheExpiryOfASilentCharger`. **Cost.** Such a charger counts at its maximum for one more lease.
