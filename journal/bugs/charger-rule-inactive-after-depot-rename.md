# A charger's rule read `inactive` after its depot was renamed

**Case.** `grants-charger-rule-inactive-after-depot-rename`. **Found by** the independent test of the controller, run by a model.

**Symptom.** A safety cap of 0 A on a cut-off charger that held 16 A changed from `blocked` to `inactive`, and its `exceeded` interval in the cap history ended.

**Cause and fix.** A charger's rules go to the depot in which it counts. That was the removed one, which got no rules and had no history.
It now [keeps both until it has drained](new-total-omits-removed-depot.md).

**Test.** `TestRulesApplyToARemovedDepotUntilItHasDrained`. **Cost.** None.
