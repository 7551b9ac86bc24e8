# A charger that answered no fence overdrew unnoticed

- **Cases:** `controller-unfenced-charger-overdraws`
- **Found by:** an independent reading of the code, by a model, as a lead.
- **How it showed:** A charger received nothing, drew 20 A after its lease had ended, and reported that current. After a takeover its neighbour got 32 A on a rating of 40 A.
- **Cause:** An owner ignored all measurements until the charger had answered its fence.
- **Fix:** It ignores only the first, which may be of any age, and those within `settle_seconds` of it.
- **Regression:** Ignoring only the first blamed a settling vehicle on a link that took 20 s (`fixes8-delayed-settling-passes-for-overdraw`, found by the eighth independent test of the fixes, run by a model; `TestDelayedSettlingOfAnUnfencedChargerIsNoOverdraw`).
- **Tests:** `TestOverdrawOfAChargerThatAnswersNoFenceCounts`, and that case in `TestFixedBugs`.
- **Cost:** None measured.
