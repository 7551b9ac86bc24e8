# A fleet or label cap read `enforced` while a removed depot's chargers drew current

**Case.** `suspects-fleet-cap-omits-removed-depot`. **Found by** the follow-up of the independent tests' leads, run by a model.

**Symptom.** Two safety caps of 0 A changed from `blocked` to `enforced` when a cut-off depot was removed, with 64 A in force. Status showed that depot with an exposure of 0 A.

**Cause and fix.** A removed depot was in no scope, and its owner had no circuit to measure. The depot now [keeps its config until it has drained](new-total-omits-removed-depot.md).
A token that is limited by labels keeps its access for that time, or its rule's status would still have skipped the depot.

**Test.** `TestRulesApplyToARemovedDepotUntilItHasDrained`. **Cost.** Such a rule stays `blocked` until the chargers reconnect or are isolated.
