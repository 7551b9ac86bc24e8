# An edit of a depot with very many rules delayed all cuts of its controller

- **Case:** `limits-edit-of-many-rules-blocks-controller`
- **Found by:** the independent test of the [edits that keep their rules](../early-updates.md#sending-only-what-has-changed), run by a model. They had introduced it, and no release has it.
- **How it showed:** After an edit of a depot with 960,000 rules, cuts took 1.1 s there and in another depot, instead of 0.1 s.
- **Cause:** The edit had become a small update, so the stream's receiver applied it, and indexed all kept rules.
- **Fix:** Such an edit counts as large, and is indexed on the depot's own goroutine. Doing so only above some number of rules would have needed that number without the depot's lock.
- **Test:** `TestTheReceiverDoesNotIndexTheRulesThatAnEditKeeps`
- **Cost:** A goroutine for each edit.
