# `explain` named an operator's rule instead of an equal safety rule

- **Case:** `clients-explain-hides-safety-rule`, found by the independent test of the clients, run by a model.
- **Symptom:** Under a safety cap of 0 A on the depot, only an operator's stop of the charger was named. With a panel's stop, the safety rule was listed three times.
- **Cause:** Tiers were compared only among the rules of one scope, and equal rules were added once for each phase.
- **Fix:** Of the caps that leave the charger no more than the binding one, the constraint names the highest tier. The others follow once each, by tier.
- **Second case:** `record2-explain-blames-wrong-circuit`, found by the second independent test of recorded load, run by a model. A vehicle that a panel's cap had not admitted was blamed on the depot's cap, which the others' shares had filled. A pause is now explained by what the admitted minimums leave.
- **Third case:** `record4-explain-names-unfilled-circuit`, found by the fourth such test. The fix compared only the caps, so it named a panel of 30 A that carried 10 A instead of a full depot of 40 A. Only a full circuit now counts as equal (`TestExplanationNamesNoCircuitThatIsNotFull`).
- **Fourth case:** `tools4-explain-hides-stopping-rule`, found by the fourth independent test of the tools, run by a model. The minimum pause was named although a cap of 0 A outlasted it. A rule below the vehicle's minimum now comes before a timer (`TestExplanationOfAPauseNamesARuleThatOutlastsIt`).
- **Rejected:** Naming the highest tier among all full circuits. A depot at its safety cap of 40 A is not what holds a panel at 10 A.
- **Test:** `equal_rules.txt` among the reconciler's scenarios.
- **Cost:** None measured.
