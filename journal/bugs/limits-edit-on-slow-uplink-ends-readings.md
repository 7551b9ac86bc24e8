# An edit or a batch of scheduled caps ended a depot's readings on a slow link

- **Case:** `limits-edit-on-slow-uplink-ends-readings`
- **Found by:** the check of bulk traffic on slow links, run by a model.
- **How it showed:** Behind 256 kbit/s, a charger under a steady reading fell from 32 to 10 A when its depot with 9,600 rules was edited, and when those rules were saved.
- **Cause:** No reading or confirmation overtakes an edit or a scheduled cap, and an edit sent all rules again.
- **Fix:** An edit [sends only the rules of new targets](../early-updates.md#sending-only-what-has-changed), and the first start of a batch is sent ahead. That entry has the other options.
- **Tests:** `TestEditSendsOnlyTheRulesOfNewChargersAndCircuits`, `TestEditKeepsActiveAndScheduledRules`, `TestConfirmationsOvertakeAScheduledCapUntilALeaseCouldReachItsStart`
- **Cost:** The store decodes an edited depot's layout once more. The edit's part takes effect at `cluster finalize`.
