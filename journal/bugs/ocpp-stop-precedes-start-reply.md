# A briefly refused session stayed suspended

- **Found by** the independent test of the core, run by a model. Case: `core3-stop-precedes-start-reply`.
- **How it showed:** A 1.6 charger with `StopTransactionOnInvalidId=false` stayed at 0 A after its cap had ended.
- **Cause:** The remote stop preceded the held reply that assigned its id, and was rejected. `Blocked` then only suspended the transaction, and once it was admitted nothing stopped or resumed it.
- **Fix:** The stop waits for that reply, and directly follows a refusal.
- **Test:** `TestStopFollowsTheReplyThatAssignsItsID`.
- **Cost:** The first stop is later by the CSMS's round trip, at most 1 s.
