# A charger that answered no fence overdrew unnoticed

- **Cases:** `controller-unfenced-charger-overdraws`
- **Found by:** an independent reading of the code, by a model, as a lead.
- **How it showed:** A charger received nothing, drew 20 A after its lease had ended, and reported that current. After a takeover its neighbour got 32 A on a rating of 40 A.
- **Cause:** An owner ignored all measurements until the charger had answered its fence.
- **Fix:** It ignores only the first, which may be of any age.
- **Tests:** `TestOverdrawOfAChargerThatAnswersNoFenceCounts`, and that case in `TestFixedBugs`.
- **Cost:** None measured.
