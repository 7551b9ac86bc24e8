# A resumed stream used a depot's present labels

Case: `clients-events-replay-uses-present-labels`. Found by the independent test of the clients, run by a model.

**How it showed.** After a relabelling, it lacked a curtailment's deletion and had a rule that never covered the depot.

**Cause.** The api node matched label rules against its directory.

**Fix.** The store matches them against the labels of the entry's time, as it does for limited tokens.

**Test.** `TestDepotFilterUsesTheLabelsOfTheTime`.
