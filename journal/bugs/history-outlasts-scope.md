# The history ignored that a rule's circuit or charger had gone

- **Cases:** `suspects-history-enforced-after-circuit-rename` (row W2 of the earlier notes), found by the follow-up of leads, and `record-history-loses-moved-charger`, found by the independent test of recorded load. Both were run by a model.
- **Symptom:** A cap on a renamed circuit read "Enforced for all of that time" at 64 A. An excess of 11 s vanished when its charger was moved and then removed.
- **Cause:** A period lasted as long as the rule's version. It had no circuits, and only the charger's first and present depot.
- **Fix:** From format version 4, an entry that moves the charger, or removes or adds the circuit, ends the period and starts another. The upgrade does so for rules that are out of place already; their past stays as it was recorded.
- **Rejected:** Keeping circuits and chargers in the depots' spans, whose log has 1 MiB. A list of moves in the period would have no bound.
- **Tests:** `TestHistoryOfACircuitsRuleEndsWithTheCircuit`, `TestHistoryOfAChargersRuleFollowsItsMovesAndOutlastsItsRemoval`.
- **Cost:** An edit reads the rules of the depots that it changes once more.
