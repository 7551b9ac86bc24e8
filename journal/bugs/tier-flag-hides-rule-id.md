# An operator's rule id still blocks `rule apply --tier safety`

- **Case:** `clients2-operator-id-blocks-safety-apply`, found by the second independent test of the clients, run by a model. [The first fix](rule-id-blocks-safety-write.md) was incomplete.
- **Symptom:** 412 at every attempt, and no safety rule of the file was saved.
- **Cause:** The command listed only that tier's rules, and so required that the id was unused.
- **Fix:** It reads the ids that it would add in all tiers.
- **Test:** `TestSafetyCutNeedsNoFlagForTheIDOfAnOperatorRule`.
- **Cost:** One more read for each added rule, or one list of all tiers for over 50.
