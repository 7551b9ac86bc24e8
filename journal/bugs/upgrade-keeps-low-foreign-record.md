# After the upgrade, a draining charger's earlier overdraw reaches neither the renamed depot nor a total

- **Case:** `tools2-upgrade-keeps-low-foreign-record`, found by the second independent test of the tools, run by a model.
- **Symptom:** 64 A on a rating of 40 A, and 52 A under an `enforced` total of 40 A.
- **Cause:** [The fix](draining-charger-overdraws-unseen.md) raises the copies when the home record rises. cd1c64c had stored that rise already, and had deleted copies at 0 A.
- **Fix:** The upgrade raises each copy to its home record, and creates a missing one. It also [forgets the reports of removed depots](upgrade-omits-removed-base-load.md).
- **Test:** `TestUpgradeRaisesOrRecreatesTheCopyOfAnOverdrawingCharger`.
- **Cost:** A copy that is created again counts on every circuit of its depot, until its charger has drained or is isolated.
