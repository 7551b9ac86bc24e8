# An owner without the store answered `enforced`

- **Cases:** `suspects-cut-off-owner-answers-enforced`
- **Found by:** the independent follow-up of leads, run by a model.
- **How it showed:** For 25 s after an acknowledged reading had exceeded a safety cap, its status read `enforced`.
- **Cause:** The owner compared only the rule's version, although readings and edits also decide whether a cap holds.
- **Fix:** The controller answers for a depot only after a confirmation that was requested after the query arrived. Without one in 400 ms it omits the depot, which reads `saved`.
- **Tests:** `TestOwnerWithoutANewConfirmationReportsNoEnforcement`
- **Rejected or failed:** A bound of 1 s on the confirmation's age would have left that second of wrong answers.
- **Cost and remainder:** Each status query waits for one ReadIndex round. While those take over 400 ms, no cap reads `enforced`.
