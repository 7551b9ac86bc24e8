# A label edit exceeded the limit of 16 totals, which then blocked all totals of the tier

**Cases.** `store-relabel-exceeds-total-limit`, `clients-one-depot-blocks-all-totals`. **Found by** the independent tests of the store and of the clients, each run by a model.

**Symptom.** One depot got two labels with 9 totals each. Lowering the only total of an unrelated depot then got 422.

**Cause.** Topology writes did not check the limit. Rule writes checked it in every depot, whether or not they raised its count.

**Fix.** Both kinds of write are refused only for a depot whose count they raise above the limit. So a depot that an earlier release has left above it blocks nothing else.

**Tests.** `TestLabelsCannotRaiseTheTotalsOfADepotAboveTheLimit`, `TestLimitedTokenCannotUseUpTheTotalsOfOthers`. **Cost.** Such an edit gets 422 until a total is deleted or has ended.
