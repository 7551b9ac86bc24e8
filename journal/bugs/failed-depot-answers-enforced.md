# A failed depot stayed stopped and answered `enforced`

- **Cases:** `suspects-failed-depot-answers-enforced`
- **Found by:** the independent follow-up of leads, run by a model.
- **How it showed:** After a failed assertion, a cap and a total of 120 A read `enforced` at 180 A.
- **Cause:** A failed reconciler applied no update but still answered from its last state. Only an edit or a takeover ended that.
- **Fix:** It reports only its failure, and sends a write with `ends_epoch`. The store starts a new epoch with the same controller, which is an ordinary takeover.
- **Tests:** `TestFailedDepotReportsNothingAndRecoversInANewEpoch`, which also loses the first request. The case itself passes without this fix once its trigger is gone.
- **Rejected or failed:** Rebuilding within the epoch would reuse its sequences (S10). Draining the controller would move all its depots, and does nothing with one controller.
- **Cost and remainder:** One fence for each charger, at most once a second. An input that fails every epoch would still stop the depot; none is known.
