# One region's token used up the label rules of its tier

**Case.** `clients-limited-token-uses-up-tier-quota`. **Found by** the independent test of the clients, run by a model.

**Symptom.** The utility token of one region saved 1,000 label rules. Another region's token could then not save its first curtailment, nor see or delete those rules.

**Cause.** Limits were counted by tier only. The same held for the 1,000,000 rules of a tier, and for the 16 totals of a depot, where it blocked a fleet total.

**Fix.** In a tier that has a limited token, each token may exceed the limits while it has few rules itself: 16 with a fleet or label scope, 16 for each depot or charger, and 2 totals on a depot.
Rules have no owner, so a token's own are those within its limits. For a token without limits they are those that no limited token may write.

A lower limit for each limited token would have refused writes that are valid today, and enough such tokens would still fill the tier.

**Tests.** `TestLimitedTokenCannotUseUpTheWideRulesOfOthers`, `TestLimitedTokenCannotUseUpTheTotalsOfOthers`.

**Cost and limits.** A tier can exceed its limits by these reserves. The reserve of rules takes batches of up to 16 operations. Tokens of a tier still share its audit entries and cap history.
