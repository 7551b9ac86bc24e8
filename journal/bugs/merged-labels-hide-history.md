# Merged labels hid parts of the history without a gap

- **Found:** by a model's review of [the history's design](../history-records.md).
- **Symptom:** Above 64 MiB of label changes, one change of a label cost its rules the whole merged window. A token that is limited by such a label got fewer audit entries and caps, and no gap.
- **Cause:** A merge dropped every label that differed between two spans, and a span without the token's label read as one of another depot.
- **Fix:** A merge keeps the changes of the rarest labels, up to a quarter of a depot's spans. Where a token's access depends on a merged or deleted label, it still sees nothing, but gets a gap. A fixed budget cannot keep all changes, so that remainder is a limit of retention.
- **Test:** `TestMergeKeepsARareChangeOfALabelAndShowsLimitedTokensTheRest`.
- **Cost:** A merge can free a quarter less. Such a gap tells a limited token that some entry of that tier exists.
