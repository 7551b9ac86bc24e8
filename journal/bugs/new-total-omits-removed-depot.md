# A total that was saved after a depot's removal omitted that depot

**Case.** `grants-new-total-omits-removed-depot`. **Found by** the independent test of the controller, run by a model.

**Symptom.** A safety total of 50 A read `enforced` with 114 A in force, and with 82 A after all leases had ended, because the cut-off chargers of a removed depot did not count.

**Cause.** A removal discarded the depot's whole config and kept only its draining chargers. Without labels the depot was in no scope, not even the fleet's.
A total counted it only through a budget that it had already. Three other bugs had this cause: [voltage and time zone](removed-depot-loses-voltage-and-zone.md),
[fleet caps](fleet-cap-omits-removed-depot.md) and [a charger's rule](charger-rule-inactive-after-depot-rename.md).

**Fix.** A removed depot keeps its config, without the chargers, until it has drained. Rules, totals, tokens and the cap history select it by that config, and its owner
gets the circuits and rules. So it behaves like a depot whose chargers alone were removed, which was always correct. The upgrade to format version 4 rebuilds the config
of a depot that is draining then, from the descriptions of removed elements and the cap history.

The alternative was to let the store judge each rule by the removed depot's stored ceilings. That would have been a second implementation of enforcement, without blockers or history.

At first a total counted only the chargers of a removed depot, because its base load would count twice after every rename. Now the worst-case base load counts too,
unless the depots that list its chargers have as much `max_base_load_amps` (`TestTotalCountsTheBaseLoadOfARemovedDepotUnlessAnotherHasIt`). A rename of all charger ids counts it twice until they have drained.
The edit schedules then exceeded a total by moving a cut-off charger to a depot with a base load of its own (seeds 205433 and 292508). So only the base load that those depots
gain with or after the removal counts as taken over (`TestTotalCountsTheBaseLoadOfARemovedDepotBesideThatOfItsChargersNewDepot`). A merge that raises it before the removal counts it twice until the drain ends.

**Tests.** `TestNewTotalCountsARemovedDepotByItsLabelsVoltageAndTimeZone`, `TestUpgradeRecoversTheConfigOfARemovedDepot`.

**Cost.** After a rename, a cut-off charger counts under both ids of its depot in a new total too, as it did in an existing one.
